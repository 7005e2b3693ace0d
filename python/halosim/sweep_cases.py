"""One run of a sweep, as any process or machine can be given it."""

from __future__ import annotations

import signal
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from halosim.children import Parent, as_children_of
from halosim.command import advice_in, failure
from halosim.errors import BadInput, HaloError, RunFailed
from halosim.options import Options, flags
from halosim.runs import Run, run, submit
from halosim.scenario import Origin, Scratch, scenario_flags, setting_flags
from halosim.series import Series
from halosim.server import call_in_fork

MOST_TRIES = 3  # of a run that saves nothing and is killed, as when its machine runs out of memory


@dataclass(frozen=True)
class Shared:
    """What all runs of a sweep have in common. Its paths are absolute."""

    sweep: Parent
    model: str | None
    steps: int
    start: Origin | Path | None
    dir: Path | None
    cluster: Path | None
    overwrite: bool
    options: Options


@dataclass(frozen=True)
class Case:
    shared: Shared
    label: str  #: such as "infection=0.1,seed=3"
    settings: dict[str, str]
    seed: int
    show_prints: bool

    def blamed(self, error: HaloError) -> HaloError:
        return type(error)(f"with {self.label}: {advice_in(str(error))}")


@dataclass(frozen=True)
class Outcome:
    result: Series | HaloError
    remarks: str = ""  #: the command's warnings and the model's prints, if they are still to be shown


def check(case: Case) -> None:
    """Raises BadInput if the model refuses the settings. If it crashes on them, its run will say so."""
    shared = case.shared
    if isinstance(shared.start, Origin):  # which has the other parameters
        start = replace(shared.start, from_here=True)  # Those are its run's to check.
        given = scenario_flags(shared.model, case.seed, shared.steps, case.settings, start, False, Scratch())
        words = ["observe", "--only-check", *given]
    else:
        assert shared.model
        words = ["describe", shared.model, *setting_flags(case.settings, Scratch())]
    with as_children_of(case.shared.sweep):
        done = call_in_fork(case.shared.sweep.name, *words)
    if done.returncode != 0 and isinstance(error := failure(done.returncode, done.stderr), BadInput):
        raise case.blamed(error)


def whole_series(ended: Run) -> Series:
    series = ended._series()
    if (status := ended.status()).phase != "done":
        raise RunFailed(f"the run was stopped at step {status.saved.step if status.saved else 0}")
    return series


def run_unsaved(case: Case) -> Outcome:
    shared = case.shared
    words = scenario_flags(
        shared.model, case.seed, shared.steps, case.settings, shared.start, False, Scratch()
    )
    words += flags(**{name: shared.options.get(name) for name in ("threads", "memory_limit", "rule_timeout")})
    for _ in range(MOST_TRIES):
        done = call_in_fork(shared.sweep.name, "observe", "--labels", *words)
        if done.returncode != -signal.SIGKILL:
            break
    if done.returncode != 0:
        return Outcome(case.blamed(failure(done.returncode, done.stderr)), done.stderr)
    return Outcome(Series.parse(done.stdout), done.stderr)


def compute(case: Case) -> Outcome:
    with as_children_of(case.shared.sweep):
        return outcome_of(case)


def outcome_of(case: Case) -> Outcome:
    shared = case.shared
    job: dict[str, Any] = {"seed": case.seed, "steps": shared.steps, "parameters": case.settings}
    job |= {"first_state": shared.start, **shared.options}
    try:
        if shared.cluster is not None:
            return Outcome(whole_series(submit(shared.model, cluster=shared.cluster, **job).wait(False)))
        if shared.dir is None:
            return run_unsaved(case)
        job |= {"dir": shared.dir / case.label, "overwrite": shared.overwrite, "progress": False}
        return Outcome(whole_series(run(shared.model, show_prints=case.show_prints, **job)))
    except HaloError as error:
        return Outcome(case.blamed(error))
