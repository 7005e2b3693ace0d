"""Steps recorded machines under a balancer, and fits the cost of waiting and of moves to a recorded run."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from itertools import product
from pathlib import Path

import numpy as np
from geometry import Array, boxes_for, carried, first_tree, rims_of, shares_of, touching

REPORT_STEPS, LEAD_STEPS, ECHO_STEPS, LATENCY_S = 8, 16, 5, 0.0037
LAST_SAVE_STEPS = 10  # are left out


@dataclass
class Price:
    """What a move costs each node that it touches, at the usual machine's speed."""

    seconds_per_byte: float = 0  # sent or received
    fixed_steps: float = 0
    steps: int = 4  # over which it is paid. The new shares hold after them.


@dataclass
class Trace:
    """Arrays have a row for each step, and a column for each machine."""

    work: Array  # seconds
    agents: Array
    sent: Array  # bytes, in moves
    reached: Array  # seconds of the median machine
    halo_share: float  # coding, over work
    cost: Array = field(default_factory=lambda: np.zeros(0))  # seconds for a mean share, without moves
    agent_bytes: float = 0
    slack: float = 1
    prices: dict[str, Price] = field(default_factory=dict)

    def moves(self) -> Iterator[tuple[int, int]]:
        steps = np.flatnonzero(self.sent.sum(1))
        for move in np.split(steps, np.flatnonzero(np.diff(steps) > 1) + 1):
            if len(move) and move[-1] + 1 < len(self.work):
                yield int(move[0]), int(move[-1]) + 1


@dataclass
class Change:
    shares: Array
    rims: Array
    peers: Array
    carried: Array  # shares sent and received
    machines: Array | None = None  # whose recorded costs each node has from now on; nothing else changes
    wait_steps: int = 0


Advise = Callable[[int, Array], Change | None]  # takes a step, and each node's seconds for a share


def change_of(old: Array, new: Array) -> Change:
    return Change(shares_of(new), rims_of(new), touching(new), np.add(*carried(old, new)))


def read(path: Path) -> Trace:
    saved = {name: array.T.astype(float) for name, array in np.load(path).items()}
    if "work_ms" in saved:
        moves = np.load(Path(__file__).with_name("moves.npz"))
        arrays = saved["work_ms"] / 1e3, saved["thousands_of_agents"] * 1e3, moves["sent_kb"].T * 1e3
        work, agents, sent, reached = (array[1:] for array in (*arrays, moves["reached_s"]))
        halo_share = 5.6 / 155.7
    else:
        work, agents, sent = saved["compute_us"] / 1e6, saved["agents"], saved["moved_bytes"]
        reached, halo_share = (
            np.median(saved["reached_ms"], 1) / 1e3,
            saved["codec_us"].sum() / 1e6 / work.sum(),
        )
    work, agents, sent, reached = (array[:-LAST_SAVE_STEPS] for array in (work, agents, sent, reached))
    trace = Trace(work, agents, sent, reached, halo_share)
    each = np.maximum(work, 5e-4) / agents
    for first, end in trace.moves():  # A move's own work is replaced by that of the steps before it.
        steps = np.arange(first, min(end + ECHO_STEPS, len(each)))
        each[steps] = each[np.maximum(steps - len(steps), 0)]
    trace.cost = each * agents.mean(1, keepdims=True)
    return trace


def run(trace: Trace, price: Price, advise: Advise, recorded: bool = False) -> tuple[Array, float, int]:
    """Returns when the median node ended each step, the GB moved, and the number of changes."""
    steps, nodes = trace.cost.shape
    boxes = boxes_for(first_tree(nodes), np.ones(nodes))
    due, machines = {0: change_of(boxes, boxes)}, np.arange(nodes)
    ended, seen, extra = np.zeros((steps + 2, nodes)), np.zeros((steps, nodes)), np.zeros((2 * steps, nodes))
    share_bytes, usual = trace.agents.mean(1) * trace.agent_bytes, np.median(trace.cost, 1)
    moved, changes = 0.0, 0
    for step in range(steps):
        if step in due and (others := due[step].machines) is not None:
            machines = others
        elif step in due:
            now = due[step]
            rows, peers = np.nonzero(now.peers)
            starts = np.searchsorted(rows, np.arange(nodes))
        cost = seen[step] = trace.cost[step, machines]
        if recorded:
            now.shares = trace.agents[step] / trace.agents[step].mean()
        if recorded or step % REPORT_STEPS == REPORT_STEPS - 1:
            change = advise(step, seen[max(0, step + 1 - REPORT_STEPS) : step + 1].mean(0))
            if change and (first := step + (0 if recorded else LEAD_STEPS)) < steps:
                length = change.wait_steps or price.steps
                seconds = change.carried * share_bytes[first] * price.seconds_per_byte
                seconds += (change.carried > 1e-9) * price.fixed_steps * usual[first]
                extra[first : first + length] += seconds / length
                due[first + length] = change
                moved += change.carried.sum() / 2 * share_bytes[first] / 1e9
                changes += 1
        slowness = seen[max(0, step - 7) : step + 1].sum(0)
        work = cost * (now.shares + trace.halo_share * now.rims) + extra[step] * slowness * (
            nodes / slowness.sum()
        )
        heard = np.maximum.reduceat(ended[step : step + 2, peers], starts, 1) + LATENCY_S
        planned = ended[max(0, step + 2 - LEAD_STEPS)].max()
        # With a slack of 1.3, a node can do 0.3 of its step before it has its peers' last frames.
        begun = np.maximum(np.maximum(ended[step + 1], planned), heard[0])
        ended[step + 2] = np.maximum(begun, heard[1] - (trace.slack - 1) * work) + work
    return np.median(ended[2:], 1), moved, changes


def recorded_moves(trace: Trace) -> dict[int, Change]:
    tree, changes = first_tree(trace.work.shape[1]), {}
    for first, end in trace.moves():
        old, new = (boxes_for(tree, trace.agents[step]) for step in (max(first - 1, 0), end))
        changes[first] = replace(change_of(old, new), wait_steps=end - first)
    return changes


def as_recorded(trace: Trace, price: Price) -> Array:
    changes = recorded_moves(trace)
    return run(trace, price, lambda step, _: changes.get(step), recorded=True)[0]


def fit(trace: Trace) -> None:
    """Sets the slack and today's price by the times of the first half of the steps, in windows of ten."""
    agents, half = trace.agents.mean(1), len(trace.work) // 2
    moved = sum(change.carried.sum() / 2 * agents[step] for step, change in recorded_moves(trace).items())
    trace.agent_bytes = trace.sent.sum() / moved
    quiet = trace.cost * trace.agents / agents[:, None]
    trace.prices["bytes"] = Price((trace.work - quiet).sum() / (2 * trace.sent.sum()), 0, 16)
    early = replace(trace, work=trace.work[:half], sent=trace.sent[:half], cost=trace.cost[:half])

    def error(choice: tuple[float, float, int]) -> float:
        price = Price(choice[1] * trace.prices["bytes"].seconds_per_byte, choice[2])
        off = as_recorded(replace(early, slack=choice[0]), price) - trace.reached[:half]
        return float((np.diff(off[::10]) ** 2).sum())

    trace.slack, times, fixed = min(product((1, 1.25, 1.5, 1.75, 2), (1, 1.5, 2, 2.5, 3), (1, 2)), key=error)
    trace.prices["today"] = Price(times * trace.prices["bytes"].seconds_per_byte, fixed)
    trace.prices["quick"] = Price(trace.prices["bytes"].seconds_per_byte / 4, 0, 4)  # an aim, not a fit
