"""Many runs of one model."""

from __future__ import annotations

import contextlib
import hashlib
import itertools
import os
import pickle
import shutil
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Protocol, Union

import numpy as np
import pandas as pd
import xarray as xr
from typing_extensions import Unpack

from halosim.children import new_parent
from halosim.command import call, pass_on, warn
from halosim.display import progress_bar
from halosim.errors import BadInput, HaloError, RunFailed, SweepFailed
from halosim.installation import cache_folder
from halosim.options import ModelLike, Options, PathLike, model_argument, option_flags
from halosim.runs import Run
from halosim.scenario import Origin, Parameters, Scratch, Start, Value, setting_of
from halosim.series import Series
from halosim.sweep_cases import Case, Outcome, Shared, check, compute
from halosim.sweep_results import dataset_of
from halosim.sweep_starts import frozen_start

Values = Union[Value, Iterable[Value], Mapping[Any, Value]]
LONGEST_LABEL = 240  # bytes, since it may name a folder


class Executor(Protocol):
    """As in concurrent.futures. What `submit` returns needs only `result` and `cancel`."""

    def submit(self, function: Callable[..., Any], /, *arguments: Any) -> Any: ...


class Settings:
    """Turns values into the text of --set. Each table or image is written once, as it is now."""

    def __init__(self, scratch: Scratch) -> None:
        self._scratch = scratch
        self._known: dict[int, tuple[Value, str]] = {}
        self._hashes: dict[str, str] = {}

    def text(self, name: str, value: Value) -> str:
        if id(value) not in self._known:
            text = setting_of(name, value, self._scratch, copy_files=True)
            self._known[id(value)] = value, text
            if text.startswith("@"):
                self._hashes[text] = hashlib.sha256(Path(text[1:]).read_bytes()).hexdigest()[:16]
        return self._known[id(value)][1]

    def axis(self, name: str, given: Values) -> dict[Any, str]:
        """The text of each value, by its coordinate."""
        if isinstance(given, Mapping) and given:
            return {label: self.text(name, value) for label, value in given.items()}
        values = values_in(given)
        texts = [self.text(name, value) for value in values]
        labels = list(range(len(values))) if any(text in self._hashes for text in texts) else values
        return dict(zip(distinct(labels, f"parameter {name!r}"), texts))

    def label(self, settings: Mapping[str, str], seed: int) -> str:
        """It differs between any two runs that differ."""
        words = [f"{name}={self._hashes.get(text, text)}" for name, text in settings.items()]
        label = ",".join([*words, f"seed={seed}"]).encode()
        if len(label) > LONGEST_LABEL:
            label = label[: LONGEST_LABEL - 20] + b"..." + hashlib.sha256(label).hexdigest()[:16].encode()
        return label.decode(errors="ignore")


def values_in(given: Any) -> list[Any]:
    is_table = isinstance(given, np.ndarray) and given.dtype.names is not None
    if (
        is_table
        or isinstance(given, str)
        or not isinstance(given, Iterable)
        or getattr(given, "ndim", 1) != 1
    ):
        return [given]
    return list(given.values if isinstance(given, xr.DataArray) else given)


def distinct(values: list[Any], name: str) -> list[Any]:
    if not values or len(set(values)) != len(values):
        raise BadInput(f"{name} needs at least one value, and none twice, not {values}")
    return values


def is_parameter(shared: Shared, seed: int, name: str) -> bool:
    try:
        check(Case(shared, name, {name: "0"}, seed, False))
    except BadInput as refusal:
        return f"unknown parameter '{name}'" not in str(refusal)
    return True


def points_in(
    points: pd.DataFrame | Iterable[Parameters], is_known: Callable[[str], bool]
) -> tuple[list[Any], list[Parameters]]:
    """Their labels, and their parameters, some of which may be in the index."""
    if isinstance(points, pd.DataFrame):
        levels = [name for name in points.index.names if isinstance(name, str) and name not in points.columns]
        points = points.assign(
            **{name: points.index.get_level_values(name) for name in filter(is_known, levels)}
        )
    rows = points.to_dict("records") if isinstance(points, pd.DataFrame) else list(points)
    if not rows or not all(isinstance(row, Mapping) for row in rows):
        raise BadInput("points must be a DataFrame with a row for each, or a list of dicts, and not empty")
    index = points.index if isinstance(points, pd.DataFrame) else pd.RangeIndex(len(rows))
    return list(index if index.nlevels == 1 else range(len(rows))), rows


def plain_columns(rows: Sequence[Parameters]) -> dict[str, Any]:
    """Each parameter's value at each point, but for tables and images. NaN stands for the default."""
    names = dict.fromkeys(name for row in rows for name in row)
    columns = {name: [row.get(name, np.nan) for row in rows] for name in names}
    return {
        name: pd.Series(values).to_numpy()
        for name, values in columns.items()
        if all(map(np.isscalar, values))
    }


def frozen(model: ModelLike, start: Origin | Path | None, scratch: Scratch) -> str:
    """The model as it is now, whatever becomes of its files. A shipped one keeps its name."""
    source = model_argument(model)
    if not source.endswith(".cpp") and not os.path.isfile(source):
        return source
    env = dict(os.environ)
    if isinstance(start, Origin) and not (start.other_compiler or env.get("HALO_CXX")):
        compiler = Run(start.path, start.number)._record()["definition"].get("compiler", "")
        if "clang" in compiler and shutil.which("clang++"):
            env["HALO_CXX"] = "clang++"
    plugin = scratch.path(f"{Path(source).stem}.so")
    call("compile", source, f"--out={plugin}", env=env)
    return str(plugin)


def absolute(path: PathLike | None) -> Path | None:
    return None if path is None else Path(path).absolute()


def results_of(cases: Sequence[Case], executor: Executor, progress: bool | None) -> list[Series | HaloError]:
    """A run that the executor loses has failed. Equal cases are computed once."""
    unique = {case.label: case for case in reversed(cases)}
    futures: dict[str, Any] = {}
    results: dict[str, Series | HaloError] = {}
    try:
        for label in dict.fromkeys(case.label for case in cases):
            try:
                futures[label] = executor.submit(compute, unique[label])
            except Exception as error:
                results[label] = unique[label].blamed(RunFailed(f"the executor did not take it: {error!r}"))
        with progress_bar(progress, len(futures), "run") as bar:
            for label, future in futures.items():
                try:
                    outcome: Outcome = future.result()
                except (Exception, CancelledError) as error:
                    if isinstance(error, Warning):  # which the user has made an error
                        raise
                    outcome = Outcome(unique[label].blamed(RunFailed(f"the executor lost it: {error!r}")))
                results[label] = outcome.result
                pass_on(outcome.remarks, unique[label].show_prints)
                bar.update()
    finally:
        for label in futures.keys() - results.keys():
            futures[label].cancel()
    return [results[case.label] for case in cases]


def rescue(result: xr.Dataset) -> str:
    """A script that does not catch the error would lose the finished runs. Says where they are."""
    try:
        os.makedirs(cache_folder(), mode=0o700, exist_ok=True)
        with tempfile.NamedTemporaryFile(
            dir=cache_folder(), prefix="sweep-", suffix=".pickle", delete=False
        ) as file:
            pickle.dump(result, file)
    except OSError:
        return "this error's `result`"
    return f"this error's `result`, and pandas.read_pickle({file.name!r})"


def report_failures(outcomes: Sequence[Series | HaloError], result: xr.Dataset, are_allowed: bool) -> None:
    failures = [outcome for outcome in outcomes if isinstance(outcome, HaloError)]
    if not failures:
        return
    count, first = (
        f"{len(failures)} of the sweep's {len(outcomes)} runs failed.",
        f"The first failed {failures[0]}",
    )
    meaning = "Their values are NaN, which averages skip, and the coordinate `failure` has each reason."
    if not are_allowed:
        error = SweepFailed(
            f"{count} The others are in {rescue(result)}. To accept that, give allow_failures=True. {first}"
        )
        error.result = result
        raise error
    warn(f"{count} {meaning} {first}")


def whole_seed(seed: Any) -> int:
    """A floating-point number must be whole, and too small to have lost digits."""
    if isinstance(seed, (float, np.floating)):
        if float(seed).is_integer() and np.spacing(seed) <= 1:
            return int(seed)
    elif isinstance(seed, (int, np.integer)) or (isinstance(seed, str) and seed.isdecimal()):
        return int(seed)
    raise BadInput(f"a seed must be a whole number, not {seed!r}")


def seeds_in(seeds: Iterable[int] | None, start: Origin | Path | None) -> list[int]:
    if seeds is None and isinstance(start, Origin):
        return [start.seed]
    if not isinstance(seeds, Iterable):
        raise BadInput(f"seeds must be a list or a range, such as range(20), not {seeds!r}")
    return distinct(list(map(whole_seed, values_in(seeds))), "seeds")


def sweep(
    model: ModelLike | None = None,
    *,
    steps: int,
    seeds: Iterable[int] | None = None,
    parameters: Mapping[str, Values] | None = None,
    points: pd.DataFrame | Iterable[Parameters] | None = None,
    start: Start | None = None,
    first_state: Start | None = None,
    dir: PathLike | None = None,
    cluster: PathLike | None = None,
    executor: Executor | None = None,
    at_once: int | None = None,
    # Off, since it deletes runs. It only spares clearing a folder by hand; nothing was measured. Turn it on
    # when the run there is not wanted. See journal/notebooks.md.
    overwrite: bool = False,
    # Off, since an average skips a failed run unseen. It changes no speed. Turn it on where some points are
    # expected to fail, as in a search. See journal/failed-runs-in-a-sweep.md.
    allow_failures: bool = False,
    progress: bool | None = None,
    **options: Unpack[Options],
) -> xr.Dataset:
    """Runs every combination of the points, the parameters and the seeds, and returns their observables.

    The dimensions are "point" if there are points, the parameters, "seed" and "step", and for a histogram
    NAME_bin. A parameter that has the name of an observable is called NAME_parameter. After a run has ended
    early, its values are NaN. `to_dataframe()` gives a DataFrame. What the model prints is shown for the
    first run only.

    A run that fails does not end the others. Its values are NaN, and the result has a coordinate "failure",
    with the reason for each such run and "" for the rest. That result is raised in a SweepFailed, or with
    `allow_failures` returned with a HaloWarning. If all fail, the first one's error is raised. Without
    `points`, a value that the model refuses raises BadInput before any run.

    parameters: for each, one value, a list of them, or a dict that labels them, as tables need.
    points: a DataFrame with a column for each of some other parameters, or a list of dicts.
    start, or first_state: the first state of each run, as for `run`. A Run also gives the model, the seed and
        the other parameters, and the result begins with its observables.
    dir: keeps each run in a folder of its own there, such as "infection=0.1,seed=3". Else none is saved.
        Runs that are there already are reused, as `start` says, unless `overwrite` is true.
    cluster: runs them there, one after another, and not on this machine.
    executor: is given the runs, such as Dask's or submitit's. Its workers need halosim, and must share `dir`,
        or else the working folder, in which the model and the tables lie meanwhile.
    at_once: how many run side by side on this machine; by default, one for each core.
    """
    if cluster is not None and (dir, at_once, executor) != (None, None, None):
        raise BadInput(
            "leave out dir, at_once and executor: a cluster keeps its runs, and does one at a time"
        )
    if executor is not None and at_once is not None:
        raise BadInput("leave out at_once: the executor decides how many run side by side")
    if start is not None and first_state is not None:
        raise BadInput("give either start or first_state, which mean the same")
    option_flags(options)  # A misspelt one is raised at once.
    if cluster is None:
        cores = options.setdefault("threads", 1) * options.get("nodes", 1)
        at_once = at_once or len(os.sched_getaffinity(0)) // cores
        if dir is None:
            options["threads"] = cores  # since a run that is not saved is one process
    if executor is not None and dir is not None:
        os.makedirs(dir, exist_ok=True)

    with contextlib.ExitStack() as stack:
        scratch = stack.enter_context(Scratch(None if executor is None else dir or os.curdir))
        settings = Settings(scratch)
        axes = {name: settings.axis(name, given) for name, given in (parameters or {}).items()}
        first = frozen_start(first_state if start is None else start, scratch)
        seed_list = seeds_in(seeds, first)
        plugin = None if model is None else frozen(model, first, scratch)
        pool = stack.enter_context(ThreadPoolExecutor(max(at_once or 1, 1)))
        parent = stack.enter_context(new_parent())  # is left before the pool waits for its threads
        shared = Shared(parent, plugin, steps, first, absolute(dir), absolute(cluster), overwrite, options)
        if isinstance(first, Origin) and plugin is None and not first.stored_model:
            # An edit of its source is refused now, and means nothing later.
            check(Case(shared, "the origin's parameters", {}, first.seed, False))
            shared = replace(shared, start=replace(first, stored_model=True))
        labels, rows = (
            ([], [{}]) if points is None else points_in(points, partial(is_parameter, shared, seed_list[0]))
        )
        if twice := {name for row in rows for name in row} & set(parameters or {}):
            raise BadInput(f"{', '.join(sorted(twice))} must be in either points or parameters, not in both")
        cases: list[Case] = []
        for row in rows:
            for texts in itertools.product(*(axis.values() for axis in axes.values())):
                chosen = {name: settings.text(name, row[name]) for name in row} | dict(zip(axes, texts))
                for seed in seed_list:
                    cases.append(Case(shared, settings.label(chosen, seed), chosen, seed, not cases))
        if (
            points is None
            and (plugin is not None or isinstance(first, Origin))
            and len(cases) > len(seed_list)
        ):
            list(pool.map(check, cases[:: len(seed_list)]))
        outcomes = results_of(cases, executor or pool, progress)
    if isinstance(outcomes[0], HaloError) and all(isinstance(outcome, HaloError) for outcome in outcomes):
        raise outcomes[0]
    coordinates = {name: list(axis) for name, axis in axes.items()}
    result = dataset_of(
        outcomes, coordinates, seed_list, None if points is None else (labels, plain_columns(rows))
    )
    report_failures(outcomes, result, allow_failures)
    return result
