#!/usr/bin/env python3
"""Even work: spheres on 8 nodes, with 2 million agents each."""

from benchmark import Benchmark, Result, require

# The mean overlap energy of an agent in two states, from a plain program that agrees with LAMMPS.
ENERGIES = {100: 0.01629, 200: 0.00758}


def check(result: Result) -> None:
    side = int(result.settings["side"])
    agents = 250 * (side // 6) ** 3
    require(all(row["agents"] == agents for row in result.ledger), f"there are always {agents} agents")
    for state, expected in ENERGIES.items():
        if state < result.done["step"] and side >= 60 and "noise" not in result.settings:
            energy = result.observables["energy"][state] / agents
            require(
                abs(energy / expected - 1) <= 0.02,
                f"state {state}'s energy, {energy:.5f}, is within 2% of {expected}",
            )


if __name__ == "__main__":
    Benchmark(
        "spheres",
        {"side": 240},
        steps=400,
        nodes=8,
        save_every=200,
        check=check,
        twin_settings={"side": 30},
        twin_steps=50,
    ).main()
