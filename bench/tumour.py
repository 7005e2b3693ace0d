#!/usr/bin/env python3
"""Uneven growth: tumour on 27 nodes, where one of the first regions grows tenfold in 2,000 steps."""

from math import sqrt

from benchmark import Benchmark, Result, require


def check(result: Result) -> None:
    side, grow_steps = int(result.settings["side"]), int(result.settings["grow_steps"])
    tumour_side = float(result.settings.get("tumour_side", 0)) or side / 3
    founders = 250 * (tumour_side / 6) ** 3
    expected = 10 ** min(result.done["step"] / grow_steps, 1)
    growth = 1 + sum(row["births"] for row in result.ledger) / founders
    deviation = expected / sqrt(founders)
    require(
        abs(growth - expected) <= 6 * deviation, f"the tumour's growth, {growth:.3f}, is near {expected:.3f}"
    )
    require(not any(row["deaths"] for row in result.ledger), "no agent died")


if __name__ == "__main__":
    Benchmark(
        "tumour",
        {"side": 120, "grow_steps": 2000},
        steps=2000,
        nodes=27,
        save_every=500,
        check=check,
        twin_settings={"side": 24, "tumour_side": 0, "grow_steps": 100},
        twin_steps=100,
    ).main()
