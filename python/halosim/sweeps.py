"""Many runs of one model."""

from __future__ import annotations

import contextlib
import itertools
import os
import re
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from typing_extensions import Unpack

from halosim.command import advice_in, call, warn
from halosim.display import progress_bar
from halosim.errors import BadInput, HaloError, RunFailed
from halosim.launch import run, submit
from halosim.options import Options, PathLike, Value, model_argument, option_flags, setting_flags
from halosim.runs import Run


def values_of(given: Value | Iterable[Value], name: str) -> list[Value]:
    values = [given] if isinstance(given, str) or not isinstance(given, Iterable) else list(given)
    if not values or len(set(values)) != len(values):
        raise BadInput(f"{name} needs at least one value, and none twice, not {values}")
    return values


@contextlib.contextmanager
def frozen(model: PathLike) -> Iterator[str]:
    """The model as it is now, whatever becomes of its files. A shipped one keeps its name."""
    source = model_argument(model)
    if not source.endswith(".cpp") and not os.path.isfile(source):
        yield source
        return
    with tempfile.TemporaryDirectory(prefix="halosim-") as folder:
        plugin = f"{folder}/{Path(source).stem}.so"
        call("compile", source, f"--out={plugin}")
        yield plugin


def whole_series(ended: Run) -> pd.DataFrame:
    series = ended.observables()
    if ended.status().phase != "done":
        raise RunFailed(f"the run was stopped at step {len(series)}")
    return series


def variables_in(columns: Iterable[str]) -> dict[str, list[str]]:
    """The columns of each variable. Only NAME.0, NAME.1 and so on, without a gap, are a histogram's bins."""
    groups: dict[str, list[str]] = {}
    for column in columns:
        groups.setdefault(re.sub(r"\.\d+$", "", column), []).append(column)
    variables: dict[str, list[str]] = {}
    for name, group in groups.items():
        numbered = set(group) - {name}
        bins = [f"{name}.{number}" for number in range(len(numbered))]
        is_histogram = len(bins) > 1 and numbered == set(bins)
        variables |= {name: bins} if is_histogram else {column: [column] for column in group}
    return variables


def dataset_of(
    outcomes: list[pd.DataFrame | HaloError], axes: Mapping[str, Sequence[Value]], seeds: list[int]
) -> xr.Dataset:
    """There is an outcome for each combination, with the seed changing fastest."""
    series = [pd.DataFrame() if isinstance(outcome, HaloError) else outcome for outcome in outcomes]
    bins = variables_in(dict.fromkeys(column for frame in series for column in frame.columns))
    # The column of a histogram with one bin has no number.
    series = [frame.rename(columns={name: parts[0] for name, parts in bins.items()}) for frame in series]
    taken = {*bins, "seed", "step"}
    coordinates: dict[str, Any] = {
        f"{name}_parameter" if name in taken else name: list(values) for name, values in axes.items()
    }
    steps = max(series, key=len).index
    coordinates |= {"seed": seeds, "step": steps.to_numpy()}
    shape = [len(values) for values in coordinates.values()]
    variables = {}
    for name, parts in bins.items():
        values = np.array([frame.reindex(index=steps, columns=parts).to_numpy() for frame in series])
        if parts == [name]:
            variables[name] = (list(coordinates), values.reshape(shape))
        else:
            variables[name] = ([*coordinates, f"{name}_bin"], values.reshape(*shape, len(parts)))
    failures = [str(outcome) if isinstance(outcome, HaloError) else "" for outcome in outcomes]
    if any(failures):
        name = "failure"
        while name in variables or name in coordinates:
            name += "_"
        coordinates[name] = (list(coordinates)[:-1], np.array(failures, object).reshape(shape[:-1]))
    return xr.Dataset(variables, coordinates)


def report_failures(outcomes: list[pd.DataFrame | HaloError]) -> None:
    """Raises only if there is no result to lose."""
    failures = [outcome for outcome in outcomes if isinstance(outcome, HaloError)]
    if len(failures) == len(outcomes):
        raise failures[0]
    if failures:
        warn(
            f"{len(failures)} of the sweep's {len(outcomes)} runs failed. Their values are NaN, which "
            f"averages skip, and the coordinate `failure` has each reason. The first failed {failures[0]}"
        )


def label_of(names: Iterable[str], values: Iterable[Value]) -> str:
    return ",".join(f"{name}={value}" for name, value in zip(names, values))


def sweep(
    model: PathLike,
    *,
    seeds: Iterable[int],
    steps: int,
    parameters: Mapping[str, Value | Iterable[Value]] | None = None,
    dir: PathLike | None = None,
    cluster: PathLike | None = None,
    at_once: int | None = None,
    # Off, since it deletes runs. It only spares clearing a folder by hand; nothing was measured. Turn it on
    # when the run there is not wanted. See journal/notebooks.md.
    overwrite: bool = False,
    progress: bool | None = None,
    **options: Unpack[Options],
) -> xr.Dataset:
    """Runs every combination of the parameters' values with every seed, and returns their observables.

    The dimensions are the parameters, "seed" and "step", and for a histogram NAME_bin. A parameter that has
    the name of an observable is called NAME_parameter. After a run has ended early, its values are NaN.
    `to_dataframe()` gives a DataFrame. What the model prints is shown for the first run only.

    A run that fails does not end the others. Its values are NaN, a HaloWarning names it, and the result has
    a coordinate "failure", with the reason for each such run and "" for the rest. If all fail, the first
    one's error is raised. A parameter that the model refuses raises BadInput before any run begins.

    parameters: for each, one value or a list of them.
    dir: keeps each run in a folder of its own there, such as "infection=0.1,seed=3". By default none is kept.
        Runs that are there already are reused, as `start` says, unless `overwrite` is true.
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

    def check(plugin: str, values: tuple[Value, ...]) -> None:
        try:
            call("describe", plugin, *setting_flags(dict(zip(axes, values))))
        except BadInput as error:
            raise BadInput(f"with {label_of(levels, (*values, seed_list[0]))}: {error}") from None
        except RunFailed:
            return  # its runs will say why

    def observe(plugin: str, case: tuple[Value, ...]) -> pd.DataFrame | HaloError:
        chosen = dict(zip(axes, case))
        job: dict[str, Any] = {"seed": case[-1], "steps": steps, "parameters": chosen, **options}
        label = label_of(levels, case)
        try:
            if cluster is not None:
                return whole_series(submit(plugin, cluster=cluster, **job).wait(progress=False))
            with tempfile.TemporaryDirectory(prefix="halosim-") as scratch:
                job |= {"dir": Path(dir or scratch, label), "overwrite": overwrite, "progress": False}
                return whole_series(run(plugin, show_prints=case == cases[0], **job))
        except HaloError as error:
            return type(error)(f"with {label}: {advice_in(str(error))}")

    option_flags(options)  # A misspelt one is raised at once.
    # Leaving map's iterator early, as an interrupt does, cancels the runs that have not begun.
    with (
        frozen(model) as plugin,
        ThreadPoolExecutor(max(at_once or 1, 1)) as pool,
        progress_bar(progress, len(cases), "run") as bar,
    ):
        list(pool.map(check, itertools.repeat(plugin), itertools.product(*axes.values())))
        outcomes = []
        for outcome in pool.map(observe, itertools.repeat(plugin), cases):
            outcomes.append(outcome)
            bar.update()
    report_failures(outcomes)
    return dataset_of(outcomes, axes, seed_list)
