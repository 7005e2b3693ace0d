"""compare.py [TRACE.npz...]: modelled seconds of each design, with settings chosen on the first 120 machines.

A further trace has `compute_us`, `codec_us`, `agents`, `moved_bytes` and `reached_ms`, by machine and step.
"""

import sys
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
from designs import Boxes, Design, Drop, LateSwap, Local, SeamlessBoxes, Swap, SwapAndShift, Today
from replay import REPORT_STEPS, Price, Trace, as_recorded, fit, read, run

Settings = tuple[float, float, float]  # memory in steps, band, trusted steps
MEMORIES, BANDS, TRUSTED = (12, 25, 50, 100, 400), (0.05, 0.1, 0.2, 0.3), (20, 60, 200)
ALL: list[Settings] = list(product(MEMORIES, BANDS, TRUSTED))
FOR_WHOLE_NODES: list[Settings] = list(product((25, 100, 400), (0.1, 0.2, 0.3, 0.5), (200,)))
AS_BUILT: list[Settings] = [(400, 0, 20)]
ROWS: list[tuple[type[Design], str, list[Settings]]] = [
    (Design, "today", AS_BUILT),
    *((Today, price, AS_BUILT) for price in ("today", "bytes", "quick")),
    *((design, price, ALL) for design in (Today, Local, Boxes) for price in ("today", "bytes")),
    *((design, price, ALL) for design in (Today, Local) for price in ("quick", "free")),
    *((SeamlessBoxes, price, ALL) for price in ("today", "bytes")),
    (Drop, "today", FOR_WHOLE_NODES),
    (Swap, "today", FOR_WHOLE_NODES),
    (LateSwap, "today", FOR_WHOLE_NODES),
    *((SwapAndShift, price, FOR_WHOLE_NODES) for price in ("today", "bytes", "quick")),
    (Today, "today", [(400, 0.15, 20)]),
]


def outcome(trace: Trace, design: type[Design], price: str, settings: Settings) -> tuple[float, float, int]:
    paid = trace.prices.get(price, Price(steps=1))
    seeds = range(5 if issubclass(design, Swap) else 1)  # Which spares are drawn matters.
    runs = [run(trace, paid, design(trace, paid, *settings, seed).advise) for seed in seeds]
    seconds, gigabytes, changes = np.mean([(ended[-1], *rest) for ended, *rest in runs], 0)
    return seconds, gigabytes, round(changes)


def part_of(trace: Trace, machines: slice) -> Trace:
    return replace(trace, cost=trace.cost[:, machines])


def shuffled(trace: Trace) -> Trace:
    """The same slowness, which strikes other machines in each report, so that no move can gain."""
    cost, random = trace.cost.copy(), np.random.default_rng(0)
    for step in range(0, len(cost), REPORT_STEPS):
        cost[step : step + REPORT_STEPS] = random.permutation(cost[step : step + REPORT_STEPS], axis=1)
    return replace(trace, cost=cost)


def main() -> None:
    paths = [Path(__file__).parent.parent / "where_time_goes/work.npz", *map(Path, sys.argv[1:])]
    traces = [read(path) for path in paths]
    for path, trace in zip(paths, traces, strict=True):
        fit(trace)
        ended, free = (as_recorded(trace, price)[-1] for price in (trace.prices["today"], Price()))
        print(
            f"{path.stem}: took {trace.reached[-1]:.1f}, modelled {ended:.1f}, with free moves {free:.1f},",
            end=" ",
        )
        print(
            f"mean work {trace.cost.mean(1).sum() * (1 + trace.halo_share):.1f}, slack {trace.slack},",
            trace.prices,
        )
    tuning = part_of(traces[0], slice(120))
    columns = [tuning, part_of(traces[0], slice(120, None)), *traces, shuffled(traces[0])]
    print("seconds (GB, changes): first 120 | other 120 | all | further traces | shuffled")
    for design, price, choices in ROWS:
        best = min((outcome(tuning, design, price, settings), settings) for settings in choices)[1]
        cells = ("{:.1f} ({:.0f}, {})".format(*outcome(trace, design, price, best)) for trace in columns)
        print(design.__name__, price, best, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
