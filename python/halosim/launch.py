"""The ways to get a run.

`model` is a shipped model's name, a .cpp file, a built plug-in, or C++ source as a string or a Model.
`parameters` are the model's own, which `describe` lists; a table is a DataFrame, an image is an array, and
either may be a file's Path. `first_state` takes the place of its `populate`: DataFrames or arrays, or a CSV
or HDF5 file. With `as_is`, that may be a part of an export whose other files are missing or have been edited.
It may also be a Run or Run.origin, which then gives the model, the seed and the parameters that are left out.
"""

from __future__ import annotations

import itertools
import os
from pathlib import Path

import pandas as pd
from typing_extensions import Unpack

from halosim.command import call, events_of, verdict
from halosim.display import is_watched, say
from halosim.errors import BadInput, RunFailed
from halosim.options import Options, PathLike, flags, model_argument, option_flags, switches
from halosim.results import SavedStep
from halosim.runs import BEFORE_THE_RUN, Run, saved_step_of, start_local
from halosim.scenario import Parameters, Scratch, Start, scenario_flags, setting_flags
from halosim.series import Series

ABANDONED_MARK = "abandoned-by-its-reader"  # see run_folder.hpp
RUNS_FOLDER = "runs"


class StartOptions(Options, total=False):
    """All of `start`'s arguments that may be left out."""

    dir: PathLike | None
    overwrite: bool
    any_owner: bool
    parameters: Parameters | None
    first_state: Start | None
    as_is: bool
    show_prints: bool


def start(
    model: PathLike | None = None,
    *,
    seed: int | None = None,
    steps: int,
    dir: PathLike | None = None,
    # Off, since it deletes runs. It only spares clearing a folder by hand; nothing was measured. Turn it on
    # when the run there is not wanted. See journal/notebooks.md.
    overwrite: bool = False,
    any_owner: bool = False,
    parameters: Parameters | None = None,
    first_state: Start | None = None,
    # Off, since the result is then not that of the exported run. It changes no speed. Turn it on to start
    # from a part of an export. See journal/exports-as-one-whole.md.
    as_is: bool = False,
    show_prints: bool = True,
    **options: Unpack[Options],
) -> Run:
    """Starts a run on this machine, and returns while it goes on. If Python exits first, it saves and stops.

    dir: its folder; by default one in ./runs that is named after the run. If that holds the same run, it is
        reused: taken as it is if it has finished, and otherwise taken further. The same run has the same
        model, parameters, seed, first state, steps, kept steps and recording. Any other is left alone, with
        an error. So is an unfinished one that is given more `copies`, or another `save_every`.
    overwrite: deletes whatever run the folder holds, and starts anew.
    any_owner: lets `overwrite` delete a run that another user began.
    show_prints: whether to show what the model prints.
    """
    where = flags(dir_in=RUNS_FOLDER) if dir is None else [*flags(dir=dir), "--reuse"]
    arguments = [*where, *option_flags(options), *switches(overwrite=overwrite, any_owner=any_owner)]
    with Scratch() as keep:
        arguments += scenario_flags(model, seed, steps, parameters, first_state, as_is, keep)
        process = start_local("run", *arguments, keep=keep.pop_all(), show_prints=show_prints)
    folder = next(event for event in process.events() if event["event"] == "folder")
    found_id = folder.get("run")
    if folder["found"] == "nothing":
        first = itertools.takewhile(lambda event: event["event"] in BEFORE_THE_RUN, process.events())
        found_id = next((event["run"] for event in first if event["event"] == "submitted"), None)
    if folder["found"] in ("nothing", "unfinished"):
        return Run(
            folder["dir"], process=process, last_step=steps, submitted_steps=int(steps), found_id=found_id
        )
    if folder["found"] == "finished":
        list(process.events())  # which repeat its warnings, and what it printed
    process.end()  # it only watches a run that another process has, or had
    return Run(
        folder["dir"], reused=folder["found"] == "finished", submitted_steps=int(steps), found_id=found_id
    )


def run(
    model: PathLike | None = None,
    *,
    seed: int | None = None,
    steps: int,
    progress: bool | None = None,
    **others: Unpack[StartOptions],
) -> Run:
    """Runs a model on this machine, to its end, or raises RunFailed. It takes all that `start` does.

    progress: whether to show a bar; by default only in a notebook or a terminal.
    """
    with start(model, seed=seed, steps=steps, **others) as going:
        try:
            if not going.reused:
                return going.finish(progress)
        except RunFailed:
            if going._process or not (going.path / ABANDONED_MARK).exists():
                raise
            return run(model, seed=seed, steps=steps, progress=progress, **others)
    if is_watched(progress):
        say(f"Reusing the finished run in {os.path.relpath(going.path)}; overwrite=True computes it again.")
    return going


def submit(
    model: PathLike | None = None,
    *,
    seed: int | None = None,
    steps: int,
    cluster: PathLike,
    parameters: Parameters | None = None,
    first_state: Start | None = None,
    as_is: bool = False,
    name: str | None = None,
    **options: Unpack[Options],
) -> Run:
    """Starts a run on the cluster whose file is `cluster`, and returns. The run outlives Python.

    Submitting the same again gives the same run, unless `name` differs.
    """
    arguments = [*flags(cluster=cluster, name=name), *option_flags(options)]
    with Scratch() as keep:
        arguments += scenario_flags(model, seed, steps, parameters, first_state, as_is, keep)
        return Run(cluster, events_of("submit", *arguments)[-1]["run"], submitted_steps=int(steps))


def open_run(path: PathLike, number: int | None = None) -> Run:
    """A run that exists, by its folder, an archive, or a cluster file and its number (the latest)."""
    if not Path(path).exists():
        raise BadInput(f"there is no {path}; give a run's folder, or a cluster file")
    if Path(path).is_file() and number is None:
        latest = events_of("status", os.fspath(path))[0].get("latest_runs", [])
        if len(latest) > 1:
            raise BadInput(f"any of the runs {', '.join(latest)} may be meant by the latest; give a number")
        number = int(latest[0]) if latest else None
    opened = Run(path, None if Path(path).is_dir() else number)
    opened.status()
    return opened


def reference(
    model: PathLike | None = None,
    *,
    seed: int | None = None,
    steps: int,
    parameters: Parameters | None = None,
    first_state: Start | None = None,
    as_is: bool = False,
) -> SavedStep:
    """The last state, as the plain single-threaded reference computes it. Every run must give the same."""
    with Scratch() as keep:
        arguments = scenario_flags(model, seed, steps, parameters, first_state, as_is, keep)
        return saved_step_of(events_of("reference", *arguments)[-1])


def observe(
    model: PathLike | None = None,
    *,
    seed: int | None = None,
    steps: int,
    parameters: Parameters | None = None,
    first_state: Start | None = None,
    as_is: bool = False,
    threads: int | None = None,
) -> pd.DataFrame:
    """What `run(...).observables()` gives, but sooner for a small run, since nothing is saved."""
    with Scratch() as keep:
        arguments = scenario_flags(model, seed, steps, parameters, first_state, as_is, keep)
        return Series.parse(call("observe", "--labels", *arguments, *flags(threads=threads))).to_frame()


def build(model: PathLike, out: PathLike) -> Path:
    """Compiles a model to the plug-in `out`, a .so file. Runs of that start sooner, and need no compiler."""
    call("compile", model_argument(model), *flags(out=out))
    return Path(out).absolute()


def describe(model: PathLike, parameters: Parameters | None = None) -> str:
    """Lists its parameters, kinds, grids and observables."""
    with Scratch() as keep:
        return call("describe", model_argument(model), *setting_flags(parameters, keep)).rstrip()


def check(model: PathLike, *, steps: int | None = None, parameters: Parameters | None = None) -> str:
    """Compares a small case on several layouts with the reference. Raises RunFailed if they differ."""
    with Scratch() as keep:
        return verdict("check", model_argument(model), *flags(steps=steps), *setting_flags(parameters, keep))
