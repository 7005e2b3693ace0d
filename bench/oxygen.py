#!/usr/bin/env python3
"""A fast substance: a ball of 1.4 million cells consumes oxygen on 8 million voxels, on 8 nodes."""

from benchmark import Benchmark, Result, require


def check(result: Result) -> None:
    lowest = result.observables["lowest"]
    require(lowest[0] == 38 and 0 < lowest[-1] < 0.9 * lowest[0], f"oxygen falls, to {lowest[-1]:.4g}")
    minutes = result.done["step"] * float(result.settings["minutes"])
    if int(result.settings["side"]) == 800 and minutes >= 2:
        require(abs(lowest[-1] / 14.858 - 1) < 0.05, f"{lowest[-1]:.3f} is within 5% of the converged 14.858")


if __name__ == "__main__":
    Benchmark(
        "oxygen_ball",
        {"side": 4000, "minutes": 0.1},
        steps=100,
        nodes=8,
        save_every=0,
        check=check,
        twin_settings={"side": 800},
        twin_steps=20,
    ).main()
