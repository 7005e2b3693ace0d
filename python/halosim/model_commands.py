"""The commands that take a model, and leave no run. Their arguments are those of `start`, in runs.py."""

from __future__ import annotations

from functools import partial
from pathlib import Path
from typing import Any

import pandas as pd

from halosim.command import call, events_of, verdict
from halosim.lang import handover
from halosim.options import ModelLike, PathLike, flags, model_argument
from halosim.profiles import Profile
from halosim.results import SavedStep
from halosim.runs import saved_step_of
from halosim.scenario import Parameters, Scratch, Start, scenario_flags, setting_flags
from halosim.series import Series


def reference(
    model: ModelLike | None = None,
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
    model: ModelLike | None = None,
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


def profile(
    model: ModelLike | None = None,
    *,
    steps: int,
    seed: int | None = None,
    parameters: Parameters | None = None,
    first_state: Start | None = None,
    threads: int | None = None,
) -> Profile:
    """Runs the model without saving it, and tells where the time went."""
    with Scratch() as keep:
        arguments = scenario_flags(model, seed, steps, parameters, first_state, False, keep)
        return Profile.of_command(*arguments, *flags(threads=threads))


def build(model: ModelLike, out: PathLike) -> Path:
    """Compiles a model to the plug-in `out`, a .so file. Runs of that start sooner, and need no compiler."""
    call("compile", model_argument(model), *flags(out=out))
    return Path(out).absolute()


def describe(model: ModelLike, parameters: Parameters | None = None) -> str:
    """Lists its parameters, kinds, grids and observables."""
    with Scratch() as keep:
        return call("describe", model_argument(model), *setting_flags(parameters, keep)).rstrip()


def under_cpython(model: Any, question: str) -> bytes:
    try:
        return handover.results_of(model, question)
    except Exception as error:
        return handover.complaint_about(error)


def check(model: ModelLike, *, steps: int | None = None, parameters: Parameters | None = None) -> str:
    """Compares a small case on several layouts with the reference. Raises RunFailed if they differ."""
    with Scratch() as keep:
        arguments = [model_argument(model), *flags(steps=steps), *setting_flags(parameters, keep)]
        return verdict(
            "check", *arguments, answer=partial(under_cpython, model) if isinstance(model, type) else None
        )
