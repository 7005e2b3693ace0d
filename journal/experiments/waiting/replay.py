#!/usr/bin/env python3
"""replay.py FOLDER [FOLDER-WITH-PEERS]: replays a recorded run, three times as fast, under other designs.

A region is rings of tiles, from the border inwards. A ring may make a state when the rings on both sides have
made the last; the outermost needs the peers' frames, and sends its own. The ring that the border needs
soonest goes first.
"""

import heapq
import sys
from multiprocessing import Pool

import numpy as np
from traces import Trace

trace = Trace(sys.argv[1])
peers = Trace(sys.argv[-1]).peers
count, states = trace.wall.shape


def square(side):
    """The rings' shares of a square of so many tiles a side."""
    return [(inner**2 - max(inner - 2, 0) ** 2) / side**2 for inner in range(side, 0, -2)]


def replay(cost, rings, spread, latency):
    """No two rings of a node may be more than `spread` states apart."""
    cost = cost.tolist()
    made = [[0] * len(rings) for _ in range(count)]
    heard, busy = [0] * count, [False] * count
    queue = [(0.0, node, None, 0) for node in range(count)]

    def go_on(now, node):
        own, best = made[node], None
        most = min(min(own) + spread, states - 1)
        for ring, state in enumerate(own):
            if (
                state >= most
                or (best and state + ring >= best[0])
                or min(own[max(ring - 1, 0) : ring + 2]) < state
            ):
                continue
            if ring or all(heard[peer] >= state for peer in peers[node][state]):
                best = state + ring, ring, state + 1
        if best:
            busy[node] = True
            heapq.heappush(queue, (now + cost[node][best[2]] * rings[best[1]], node, *best[1:]))

    while queue:
        now, node, ring, state = heapq.heappop(queue)
        woken = [node]
        if ring == -1:
            heard[node], woken = state, peers[node][state]
        elif ring is not None:
            made[node][ring], busy[node] = state, False
            if ring == 0:
                heapq.heappush(queue, (now + latency, node, -1, state))
        for other in woken:
            if not busy[other]:
                go_on(now, other)
    return now


def rebalanced(cost, every, memory):
    """Free moves at every so many steps, by the mean cost in the steps until 8 before."""
    shares, relative = np.ones_like(cost), cost / cost.mean(0)
    for step in range(every, states, every):
        rates = 1 / relative[:, max(step - 8 - memory, 1) : step - 8].mean(1)
        shares[:, step:] = (rates / rates.mean())[:, None]
    return cost * shares


def sorting(cost, together):
    phases = np.zeros(count, int) if together else np.random.default_rng(1).integers(25, size=count)
    return cost * np.where((np.arange(states) + phases[:, None]) % 25 == 0, 4, 1) * 25 / 28


work = trace.work / 3
counted = trace.agents * work.sum(0) / trace.agents.sum(0)
whole = (trace.wall - trace.capture) / 3
costs = {
    "agents only": (counted, 0),
    "speed only": (work / counted * work.mean(0), 0),
    "both": (work, 0),
    "+off core=all": (whole, 0),
    "all, 0.3ms": (whole, 0.0003),
    "all, 1ms": (whole, 0.001),
    "all, 3ms": (whole, 0.003),
    "all, even agents": (whole / counted * work.mean(0), 0),
    "all, cuts/25 by 25": (rebalanced(whole, 25, 25), 0),
    "all, cuts/50 by 100": (rebalanced(whole, 50, 100), 0),
    "all, sorts together": (sorting(whole, True), 0),
    "all, sorts apart": (sorting(whole, False), 0),
}
designs = {
    "whole": ([1], 1),
    "border1st": ([0.15, 0.85], 1),
    "+ahead": ([0.15, 0.15, 0.7], 2),
    "7x7": (square(7), 99),
    "17x17/2": (square(17), 2),
    "17x17/4": (square(17), 4),
    "17x17": (square(17), 99),
    "33x33": (square(33), 99),
}
with Pool() as pool:
    cases = [(cost, *design, latency) for cost, latency in costs.values() for design in designs.values()]
    times = np.reshape(pool.starmap(replay, cases, 1), (len(costs), -1))
ideal = work.mean(0).sum()
print(f"over {ideal:.1f} s: barrier", *designs, "shared")
for (name, (cost, latency)), row in zip(costs.items(), times, strict=False):
    row = [(cost.max(0) + latency).sum(), *row, cost.mean(0).sum()]
    print(name + ":", *(f"{time / ideal:.2f}" for time in row))
