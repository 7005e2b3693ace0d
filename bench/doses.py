#!/usr/bin/env python3
"""Times a run of two steps with a table of doses that is new each time. It needs halosim.

The figures are in journal/bars-of-a-study.md.
"""

import tempfile
import time
from pathlib import Path

import pandas as pd

import halosim
from halosim.command import call

SOURCE = Path(__file__).parents[1] / "tests/models/biopsy.cpp"


def main(folder: Path) -> None:
    for model in (halosim.build(SOURCE, folder / "biopsy.so"), SOURCE):
        for rows in (10, 1000):
            seconds: dict[str, list[float]] = {"Python": [], "the command": []}
            exposures = set()
            for level in range(1, 6):
                doses = pd.DataFrame(
                    {"step": range(rows), "level": level, "route": "everywhere", "given": True}
                )
                doses.to_csv(folder / "doses.csv", index=False)
                began = time.perf_counter()
                series = halosim.observe(model, seed=1, steps=2, parameters={"doses": doses}, threads=1)
                seconds["Python"].append(time.perf_counter() - began)
                began = time.perf_counter()
                call(
                    "observe",
                    str(model),
                    "--seed=1",
                    "--steps=2",
                    "--threads=1",
                    f"--set=doses=@{folder}/doses.csv",
                )
                seconds["the command"].append(time.perf_counter() - began)
                exposures.add(series.exposure[2])
            assert len(exposures) == 5, "a new table has changed nothing"
            for way, times in seconds.items():
                print(f"{model.name}, {rows} rows, {way}: {min(times):.3f} to {max(times):.3f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
