#!/usr/bin/env python3
"""split.py FOLDER: where the wall time of a recorded run went."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from traces import BEGIN, END, PLAN, RECEIVED, SEND, SENT, STEP, WAKE, Trace, of

folder = Path(sys.argv[1])
trace, run = Trace(folder), json.loads((folder / "run.json").read_text())
count = len(trace.nodes)


def show(title, parts, form=".1f"):
    print(title + ":", ", ".join(f"{name} {value:{form}}" for name, value in parts.items()))


def bursts(events):
    """Each burst's start, when the loop asked for it, and the frame or plan that made it ask, if any."""
    loop = events[np.isin(events["type"], (WAKE, RECEIVED, PLAN, END))]
    wakes = np.flatnonzero(loop["type"] == WAKE)
    return of(events, BEGIN)["at"], loop["at"][wakes], loop[wakes - 1]


def mean_node():
    parts = Counter()
    for events, jobs in zip(trace.nodes, trace.jobs, strict=False):
        (begun, asked, causes), ends = bursts(events), of(events, END)
        parts["start-up"] += begun[0] - run["began"]
        parts["on core"] += jobs["cpu"].sum()
        parts["(codec)"] += jobs["codec"].sum() + jobs["cpu"][np.isin(jobs["type"], (4, 5))].sum()
        parts["(capture)"] += jobs["capture"].sum()
        parts["off core"] += (jobs["wall"] - jobs["cpu"]).sum()
        parts["between jobs"] += (ends["at"] - begun).sum() - jobs["wall"].sum()
        idle, why = asked[1:] - ends["at"][:-1], causes["type"][1:]
        parked = ends["a"][:-1] == 1
        parts["for frames"] += idle[(why != PLAN) & ~parked].sum()
        parts["for plans"] += idle[(why == PLAN) & ~parked].sum()
        parts["for disk"] += idle[parked].sum()
        parts["waking"] += (begun - asked).sum()
        parts["end"] += run["ended"] - ends["at"][-1]
    show("mean node", {name: value / count for name, value in parts.items()})


def critical_path():
    """Walks back from the last job, going to the sender whenever a frame ended a wait."""
    parts, all_bursts = Counter(), [bursts(events) for events in trace.nodes]
    sends = [of(events, SEND) for events in trace.nodes]
    ends = [of(events, END)["at"] for events in trace.nodes]
    times = [np.ascontiguousarray(jobs["at"]) for jobs in trace.jobs]
    node = np.argmax([at[-1] for at in times])
    now = times[node][-1]
    even = trace.work.mean(0) / trace.work
    counted = trace.agents * trace.work.sum(0) / trace.agents.sum(0) / trace.work
    while True:
        begun, asked, causes = all_bursts[node]
        burst = np.searchsorted(begun, now) - 1
        jobs = trace.jobs[node][slice(*np.searchsorted(times[node], (begun[burst], now), "right"))]
        capture = jobs["capture"] * jobs["cpu"] / jobs["wall"]
        work = jobs["cpu"] - capture
        parts["mean work"] += work @ even[node, jobs["state"]]
        parts["more agents"] += work @ (counted - even)[node, jobs["state"]]
        parts["slower"] += work @ (1 - counted[node, jobs["state"]])
        parts["capture"] += capture.sum()
        parts["off core"] += now - begun[burst] - jobs["cpu"].sum()
        parts["waking"] += begun[burst] - asked[burst]
        cause = causes[burst]
        if burst == 0:
            return show("critical path", parts)
        if cause["type"] == RECEIVED:
            sent = sends[cause["a"]]
            now, node = sent["at"][(sent["state"] == cause["state"]) & (sent["a"] == node)][0], cause["a"]
            parts["frame in transit"] += asked[burst] - now
            parts["hops"] += 1
        else:
            now = ends[node][burst - 1]
            parts["plan" if cause["type"] == PLAN else "disk"] += asked[burst] - now


def frames():
    def times(kind, flip=False):
        return {
            (state, *((peer, node) if flip else (node, peer))): at
            for node, events in enumerate(trace.nodes)
            for at, state, peer in of(events, kind)[["at", "state", "a"]].tolist()
        }

    made, sent, received = times(SEND), times(SENT), times(RECEIVED, True)
    for name, first, second in ("to own loop", made, sent), ("on to peer's", sent, received):
        delays = 1e3 * np.array([second[key] - first[key] for key in received])
        print(
            name,
            "ms mean {:.2f} p50 {:.2f} p99 {:.1f};".format(delays.mean(), *np.percentile(delays, (50, 99))),
            end=" ",
        )
    size = sum(of(events, SENT)["b"].sum(dtype="f8") for events in trace.nodes) / trace.wall.size
    print(
        f"{len(made) / trace.wall.size:.1f} peers, {size / 1e3:.0f} kB a step,",
        f"{of(trace.nodes[0], PLAN)['a'].sum()} moves",
    )


def spells():
    """The worst node over the mean, in windows of so many steps."""
    counted = trace.agents * trace.work.sum(0) / trace.agents.sum(0)
    speed = trace.work / counted * trace.work.mean(0)
    for name, matrix in ("agents", counted), ("speed", speed), ("wall", trace.wall):
        sums = {steps: matrix[:, 1:].reshape(count, -1, steps).sum(2) for steps in (1, 4, 10, 25, 100, 1000)}
        show(f"max/mean {name}", {n: s.max(0).sum() / s.mean(0).sum() for n, s in sums.items()}, ".2f")
    steps = np.concatenate([of(jobs, STEP) for jobs in trace.jobs])
    steps = steps[(steps["state"] > 600) & (steps["a"] > 3000)]
    costs = 1e9 * steps["cpu"] / steps["a"]
    cores = [costs[steps["core"] == core].mean() for core in np.unique(steps["core"])]
    moves = np.mean([np.count_nonzero(np.diff(jobs["core"])) for jobs in trace.jobs])
    print("late blocks' ns, p1 10 50 90 99:", np.percentile(costs, (1, 10, 50, 90, 99)).round(), end=" ")
    print(f"cores {min(cores):.0f}-{max(cores):.0f}; {moves:.0f} changes of core")


output = (folder / "0.out").read_text()
print(
    f"{run['ended'] - run['began']:.1f} s, {output.count('Saved step')} saves,",
    output.split("digest ")[-1][:8],
)
mean_node()
if any(trace.peers[0]):
    critical_path()
    frames()
spells()
threads = defaultdict(lambda: np.zeros(4))
for name, *values in run["threads"]:
    threads[name] += np.array(values) / count
print(
    "threads run/queued/turns/kernel:",
    *("{} {:.1f}/{:.1f}/{:.0f}/{:.1f}".format(k, *v) for k, v in threads.items() if v[0] > 0.05),
)
show(
    "core",
    dict(
        zip(
            ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"],
            np.array(run["machine"]) / 32,
            strict=False,
        )
    ),
)
