#!/usr/bin/env python3
"""What balancing could gain on the speeds of 64 real machines, in a model with no geometry.

Work goes from any node to any other, and a step lasts as long as its slowest node. See ../nudges.md.
"""

from itertools import product
from pathlib import Path

import numpy as np

CSV = Path(__file__).resolve().parents[2] / "bench/results/speeds-64.csv"
TRACES = np.loadtxt(CSV, delimiter=",", skiprows=1)[:, 1:]  # ms for an even region, every 2 s
USUAL_MS = 120
RUNS = 12  # side by side, in the first axis of every array
LAG = 10  # steps from a measurement to a move


class Cluster:
    def __init__(self, nodes, steps, size, move_steps):
        """`size` is a region's, against that in the traces. Moving all of it costs `move_steps`."""
        self.steps, self.region_ms = steps, move_steps * size * USUAL_MS
        self.random = random = np.random.default_rng(1)
        which = np.stack([random.permutation(64)[np.arange(nodes) % 64] for _ in range(RUNS)])
        place = random.integers(0, 60, which.shape)
        samples = []
        for sample in range(400):  # forwards and backwards, with another trace every 5 minutes or so
            which = np.where(random.random(which.shape) < 1 / 150, random.integers(0, 64, which.shape), which)
            at = (place + sample) % 60
            samples.append(size * TRACES[which, np.minimum(at, 59 - at)])
        self.samples = np.array(samples)
        self.share = np.ones(which.shape)
        self.ms = np.zeros(RUNS)

    def slowness(self):
        part, sample = np.modf(self.ms / 2000)
        now, later = (self.samples[sample.astype(int) + ahead, np.arange(RUNS)] for ahead in (0, 1))
        return now + (later - now) * part[:, None]

    def step(self, moved=0):
        """Returns each node's slowness, as measured."""
        slowness = self.slowness()
        self.ms += (self.share * slowness + self.region_ms * abs(moved)).max(1)
        self.share += moved
        return slowness * np.exp(0.03 * self.random.standard_normal(slowness.shape))

    def mean_step(self):
        return self.ms.mean() / self.steps


def even_ms(slowness):
    return 1 / (1 / slowness).mean(1, keepdims=True)


def learn(belief, seen, rise, fall):
    return seen if belief is None else belief + np.where(seen > belief, rise, fall) * (seen - belief)


def still(cluster, clairvoyant=False):
    for _ in range(cluster.steps):
        if clairvoyant:
            cluster.share = even_ms(cluster.slowness()) / cluster.slowness()
        cluster.step()
    return cluster.mean_step()


def in_batches(cluster, rise_steps, fall_steps, paying_steps):
    """Stops all nodes for a move whenever that pays within `paying_steps`. A move also costs one step."""
    belief = None
    for step in range(0, cluster.steps, LAG):
        seen = np.mean([cluster.step() for _ in range(LAG)], axis=0)
        if belief is not None:
            even = even_ms(belief)
            excess = np.maximum(cluster.share - 1.04 * even / belief, 0)
            room = np.maximum(1.01 * even / belief - cluster.share, 0)
            moved = room * excess.sum(1, keepdims=True) / room.sum(1, keepdims=True) - excess
            cost = even[:, 0] + cluster.region_ms * abs(moved).max(1)
            gain = (cluster.share * belief).max(1) - ((cluster.share + moved) * belief).max(1)
            pays = gain * min(paying_steps, cluster.steps - step - LAG) > cost
            cluster.ms += pays * cost
            cluster.share += pays[:, None] * moved
        belief = learn(belief, seen, 1 - np.exp(-LAG / rise_steps), 1 - np.exp(-LAG / fall_steps))
    return cluster.mean_step()


def by_nudges(cluster, rise_steps, fall_steps, push, every=1, fixed_steps=0):
    """Each node moves what fits in its slack, and `push` times the imbalance on top of that."""
    belief, seen = None, []
    for step in range(cluster.steps):
        moved = 0
        if step >= LAG:
            belief = learn(belief, seen[-LAG], 1 / rise_steps, 1 / fall_steps)
        if step >= LAG and step % every == 0:
            even, busy = even_ms(belief), cluster.share * seen[-LAG]
            slowest = busy.max(1, keepdims=True)
            imbalance = (cluster.share * belief).max(1, keepdims=True) / even - 1
            extra = push * every * imbalance * slowest * (cluster.steps - step > 60)
            most = (slowest - busy + extra) / cluster.region_ms
            wanted = even / belief - cluster.share
            give, take = np.clip(-wanted, 0, most), np.clip(wanted, 0, most)
            given, taken = (amount.sum(1, keepdims=True) + 1e-12 for amount in (give, take))
            moved = np.minimum(given, taken) * (take / taken - give / given)
            cluster.ms += fixed_steps * slowest[:, 0]
        seen.append(cluster.step(moved))
    return cluster.mean_step()


def best(case, policy, *choices):
    return min((policy(Cluster(*case), *choice), choice) for choice in product(*choices))


print(
    "| Nodes, steps, size, steps to move a region | Off | Batches | Nudges | Every 10 steps | Clairvoyant |"
)
for case in (
    (8, 400, 1, 65),
    (64, 400, 1, 65),
    (64, 2000, 1, 65),
    (216, 400, 1, 65),
    (64, 2400, 1 / 8, 65),
    (8, 1000, 0.6, 10),
):
    batches, _ = best(case, in_batches, (5, 30), (30, 200, 1000), (50, 75, 100))
    nudges, choice = best(case, by_nudges, (3, 20), (30, 200, 1000), (0.3, 1))
    tenth = by_nudges(Cluster(*case), *choice, every=10, fixed_steps=1)
    row = still(Cluster(*case)), batches, nudges, tenth, still(Cluster(*case), clairvoyant=True)
    print(f"| {case} |", *(f"{ms:.1f} |" for ms in row), flush=True)
