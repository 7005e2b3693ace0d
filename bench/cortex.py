#!/usr/bin/env python3
"""The main job: cortex on 8 nodes, growing to over 8 million agents, saved every 250 steps."""

from benchmark import Benchmark, Result, require

SCALE = 8.1
STEPS = 1000


def check(result: Result) -> None:
    # What the last step did to signals shows only in the step after it.
    released, taken_up, decayed = (
        sum(result.observables[f"signals_{fate}"][:-1]) for fate in ("released", "taken_up", "decayed")
    )
    alive = result.observables["signals_alive"][-1]
    require(
        released == taken_up + decayed + alive, "signals released equal those taken up, decayed and alive"
    )
    if result.done["step"] == STEPS:
        require(result.done["agents"] >= 10 * result.ledger[0]["agents"], "the population grew tenfold")
    if result.done["step"] == STEPS and result.settings["scale"] == SCALE:
        require(result.done["agents"] >= 8_000_000, "there are at least 8 million agents at the end")


if __name__ == "__main__":
    Benchmark(
        "cortex",
        {"scale": SCALE},
        steps=STEPS,
        nodes=8,
        save_every=250,
        check=check,
        twin_settings={"scale": 0.02},
        twin_steps=600,
    ).main()
