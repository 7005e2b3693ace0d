"""Many runs of one model."""

from __future__ import annotations

import itertools
import os
import tempfile
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pandas as pd
from typing_extensions import Unpack

from halosim.errors import BadInput, HaloError, RunFailed
from halosim.launch import run, submit
from halosim.options import Options, PathLike, Value
from halosim.runs import Run


def values_of(given: Value | Iterable[Value], name: str) -> list[Value]:
    values = [given] if isinstance(given, str) or not isinstance(given, Iterable) else list(given)
    if not values or len(set(values)) != len(values):
        raise BadInput(f"{name} needs at least one value, and none twice, not {values}")
    return values


def whole_series(ended: Run, steps: int) -> pd.DataFrame:
    series = ended.observables()
    if len(series) < steps:
        raise RunFailed(f"the run was stopped at step {len(series)}")
    return series


def sweep(
    model: PathLike,
    *,
    seeds: Iterable[int],
    steps: int,
    parameters: Mapping[str, Value | Iterable[Value]] | None = None,
    dir: PathLike | None = None,
    cluster: PathLike | None = None,
    at_once: int | None = None,
    **options: Unpack[Options],
) -> pd.DataFrame:
    """Runs every combination of the parameters' values with every seed, and returns their observables.

    The frame's index has a level for each parameter, then "seed", then "step".

    parameters: for each, one value or a list of them.
    dir: keeps each run in a folder of its own there, such as "infection=0.1,seed=3". By default none is kept.
    cluster: runs them there, one after another, and not on this machine.
    at_once: how many run side by side on this machine; by default, one for each core.
    """
    if not isinstance(seeds, Iterable):
        raise BadInput(f"seeds must be a list or a range, such as range(20), not {seeds!r}")
    if cluster is not None and (dir, at_once) != (None, None):
        raise BadInput("leave out dir and at_once: a cluster keeps its runs itself, and does one at a time")
    axes = {name: values_of(given, f"parameter {name!r}") for name, given in (parameters or {}).items()}
    seed_list = [int(seed) for seed in values_of(seeds, "seeds")]
    cases = list(itertools.product(*axes.values(), seed_list))
    levels = [*axes, "seed"]
    if cluster is None:
        options.setdefault("threads", 1)
        at_once = at_once or len(os.sched_getaffinity(0)) // (options["threads"] * options.get("nodes", 1))

    def observe(case: tuple[Value, ...]) -> pd.DataFrame:
        chosen = dict(zip(axes, case))
        job: dict[str, Any] = {"seed": case[-1], "steps": steps, "parameters": chosen, **options}
        label = ",".join(f"{name}={value}" for name, value in zip(levels, case))
        try:
            if cluster is not None:
                return whole_series(submit(model, cluster=cluster, **job).wait(), steps)
            with tempfile.TemporaryDirectory(prefix="halosim-") as scratch:
                return whole_series(run(model, dir=Path(dir or scratch, label), **job), steps)
        except HaloError as error:
            raise type(error)(f"with {label}: {error}") from None

    # Leaving map's iterator early, as an error does, cancels the runs that have not begun.
    with ThreadPoolExecutor(max(at_once or 1, 1)) as pool:
        return pd.concat(list(pool.map(observe, cases)), keys=cases, names=levels)
