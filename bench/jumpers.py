#!/usr/bin/env python3
"""Fast agents and boundaries that never rest: jumpers on 8 nodes, while the lure circles once."""

from math import sqrt

from benchmark import Benchmark, Result, require


def check(result: Result) -> None:
    turns = sum(row["agents"] - row["births"] + row["deaths"] for row in result.ledger)
    for name, count, rate in (
        ("jumps", sum(result.observables["jumps"]), 0.01),
        ("births", sum(row["births"] for row in result.ledger), 0.001),
        ("deaths", sum(row["deaths"] for row in result.ledger), 0.001),
    ):
        require(abs(count - rate * turns) <= 6 * sqrt(rate * turns), f"{name} occur at a rate of {rate}")


if __name__ == "__main__":
    Benchmark(
        "jumpers",
        {"side": 120},
        steps=500,
        nodes=8,
        save_every=250,
        check=check,
        twin_settings={"side": 30},
        twin_steps=50,
    ).main()
