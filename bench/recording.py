#!/usr/bin/env python3
"""Times the reading and drawing of what runs of `cortex` have recorded. It needs halosim.

The figures are in journal/recording.md.
"""

import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import halosim


def timed(what: str, work: Callable[[], Any]) -> Any:
    began, used = time.perf_counter(), sum(os.times()[:4])
    result = work()
    print(f"{what}: {time.perf_counter() - began:.2f} s, {sum(os.times()[:4]) - used:.2f} s of processors")
    return result


def cortex(folder: Path, scale: float, **options: Any) -> halosim.Run:
    return halosim.run(
        "cortex", seed=1, steps=1000, parameters={"scale": scale}, dir=folder, nodes=4, threads=1, **options
    )


def small_frames(folder: Path, save_every: int) -> None:
    frames = {"every": 1, "kinds": "Soma", "fields": "layer"}
    run = cortex(folder / f"every-{save_every}", 0.05, frames=frames, lineage=True, save_every=save_every)
    read = timed(f"1,001 small frames, saved every {save_every}", lambda: list(run.frames()))
    assert (read[1000].agents["Soma"]["position"] == run.arrays("Soma")["position"]).all()
    for format in ("csv", "vtkhdf"):
        timed(f"  as {format}", lambda format=format: run.export(folder / format, format, table="frames"))
    assert timed("  the lineage", run.lineage).born.count() == run.observables().births.sum()


def film(folder: Path) -> None:
    run = cortex(folder / "film", 0.1, frames={"every": 5, "fields": ["diameter", "parent"]})
    assert len(timed("A film of all agents", lambda: run.animation(folder / "film.gif"))) == 201


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        small_frames(Path(scratch), save_every=0)
        small_frames(Path(scratch), save_every=10)
        film(Path(scratch))
