"""The ways to get a run.

`model` is a shipped model's name, a .cpp file or a built plug-in. `parameters` are the model's own, which
`halo describe MODEL` lists. `first_state` takes the place of its `populate`: arrays, or a CSV or HDF5 file.
"""

from __future__ import annotations

import contextlib
import tempfile
from pathlib import Path

from typing_extensions import Unpack

from halosim.arrays import FirstState, write_first_state
from halosim.command import events_of
from halosim.errors import BadInput
from halosim.options import Options, Parameters, PathLike, flags, option_flags, scenario_flags
from halosim.runs import Run, SavedStep, saved_step_of, start_local


class StartOptions(Options, total=False):
    """All of `start`'s arguments that may be left out."""

    parameters: Parameters | None
    first_state: FirstState | PathLike | None


def import_flags(first_state: FirstState | PathLike | None, keep: contextlib.ExitStack) -> list[str]:
    """Arrays go into a file, which lasts until `keep` is closed."""
    if isinstance(first_state, FirstState):
        path = Path(keep.enter_context(tempfile.TemporaryDirectory(prefix="halosim-")), "first_state")
        write_first_state(first_state, path)
        return [f"--import={path}"]
    if first_state is not None and not isinstance(first_state, (str, Path)):
        raise BadInput("first_state must be halosim.FirstState(agents, grids), or the path of a file")
    return [] if first_state is None else [f"--import={first_state}"]


def start(
    model: PathLike,
    *,
    seed: int,
    steps: int,
    dir: PathLike,
    parameters: Parameters | None = None,
    first_state: FirstState | PathLike | None = None,
    **options: Unpack[Options],
) -> Run:
    """Starts a run on this machine, in the folder `dir`, and returns while it goes on.

    If Python exits first, the run saves and stops.
    """
    arguments = [*scenario_flags(model, seed, steps, parameters), *flags(dir=dir), *option_flags(options)]
    with contextlib.ExitStack() as keep:
        arguments += import_flags(first_state, keep)
        return Run(dir, process=start_local("run", *arguments, keep=keep.pop_all()))


def run(model: PathLike, *, seed: int, steps: int, dir: PathLike, **others: Unpack[StartOptions]) -> Run:
    """Runs a model on this machine, in the folder `dir`, to its end.

    Like `start`, it also takes `parameters`, `first_state` and the options.
    """
    with start(model, seed=seed, steps=steps, dir=dir, **others) as going:
        return going.wait()


def submit(
    model: PathLike,
    *,
    seed: int,
    steps: int,
    cluster: PathLike,
    parameters: Parameters | None = None,
    first_state: FirstState | PathLike | None = None,
    name: str | None = None,
    **options: Unpack[Options],
) -> Run:
    """Starts a run on the cluster whose file is `cluster`, and returns. The run outlives Python.

    Submitting the same again gives the same run, unless `name` differs.
    """
    arguments = [*scenario_flags(model, seed, steps, parameters), *option_flags(options)]
    with contextlib.ExitStack() as keep:
        arguments += [*flags(cluster=cluster, name=name), *import_flags(first_state, keep)]
        return Run(cluster, events_of("submit", *arguments)[-1]["run"])


def open_run(path: PathLike, number: int | None = None) -> Run:
    """A run that exists, going on or not: by its folder, or by a cluster file and its number (the latest)."""
    if not Path(path).exists():
        raise BadInput(f"there is no {path}; give a run's folder, or a cluster file")
    if Path(path).is_file() and number is None:
        runs = events_of("status", str(path))[0]["runs"]
        number = int(runs[-1]["run"]) if runs else None
    opened = Run(path, None if Path(path).is_dir() else number)
    opened.status()
    return opened


def reference(
    model: PathLike,
    *,
    seed: int,
    steps: int,
    parameters: Parameters | None = None,
    first_state: FirstState | PathLike | None = None,
) -> SavedStep:
    """The last state, as the plain single-threaded reference computes it. Every run must give the same."""
    with contextlib.ExitStack() as keep:
        arguments = [*scenario_flags(model, seed, steps, parameters), *import_flags(first_state, keep)]
        return saved_step_of(events_of("reference", *arguments)[-1])
