"""A run, on this machine or on a cluster: getting one, following it, and reading what it has saved.

`model` is a shipped model's name, a .py or .cpp file, a built plug-in, a class that derives from
halosim.lang.Model, or C++ source as a string or a Model.
`parameters` are the model's own, which `describe` lists; a table is a DataFrame, an image is an array, and
either may be a file's Path. `first_state` takes the place of its `populate`: DataFrames or arrays, or a CSV
or HDF5 file. With `as_is`, that may be a part of an export whose other files are missing or have been edited.
It may also be a Run or Run.origin, which then gives the model, the seed and the parameters that are left out.
"""

from __future__ import annotations

import contextlib
import itertools
import os
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

from typing_extensions import Self, Unpack

from halosim.command import Background, Event, call, completed, events_of, failure, pass_on, verdict
from halosim.display import is_watched, progress_bar, say
from halosim.errors import BadInput, HaloError, HaloWarning, RunFailed
from halosim.options import ModelLike, Options, PathLike, flags, model_argument, option_flags, switches
from halosim.profiles import Profile
from halosim.results import Results, SavedStep
from halosim.scenario import Origin, Parameters, Scratch, Start, scenario_flags

BEFORE_THE_RUN = ("folder", "node", "print", "submitted", "warning")  # events
ABANDONED_MARK = "abandoned-by-its-reader"  # see run_folder.hpp
RUNS_FOLDER = "runs"


def saved_step_of(event: Event) -> SavedStep:
    return SavedStep(event["step"], event["agents"], event["digest"])


def require_shared_end(runs: list[Any]) -> None:
    """Branches hold the step that they began with, and are equal there whatever has become of them."""
    shorter, longer = sorted(runs, key=lambda run: int(run.get("saved_step", 0)))
    end, later = shorter.get("saved_step"), longer.get("saved_step")
    if end != later and (end not in longer["kept_steps"] or end == longer["definition"]["first_step"]):
        raise BadInput(
            f"one run ends at step {end} and the other at step {later}, and they are equal at the latest "
            "that both hold; name the steps to compare, with step and other_step"
        )


class Run(Results):
    """Get one from run, start, submit or open_run. All that it returns comes from saved steps.

    Where a method takes `step`, the default is the latest saved step. Earlier ones are deleted, unless the
    run was told to keep them: see the options `keep` and `keep_every`.
    As a context manager, it stops a run that this process started on this machine, and raises
    RunFailed if that has failed unnoticed.
    """

    def __init__(
        self,
        path: PathLike,
        number: int | None = None,
        process: Background | None = None,
        *,
        reused: bool = False,
        last_step: int | None = None,
        submitted_steps: int | None = None,
        found_id: int | None = None,
    ) -> None:
        # A folder's run has a number too, which tells it from a run that overwrites it.
        super().__init__(path, found_id or number)
        self.number = number  #: among a cluster's runs; None for a folder
        self.reused = reused  #: whether `start` or `run` found it finished, and computed nothing
        self._process = process
        self._last_step = last_step  # for the progress bar
        self._submitted_steps = submitted_steps  # until this object resumes the run
        if number is None:
            try:
                with contextlib.suppress(HaloError):  # the first use reports it
                    self._record()
            except (HaloWarning, KeyboardInterrupt) as error:  # the user will get no Run to stop
                self.__exit__(type(error))
                raise

    def __repr__(self) -> str:
        return f"Run({str(self.path)!r}, {self.number})"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object = None, *_: object) -> None:
        if self._process:
            self._process.end()
            if error_type is None:
                self._process.raise_unheard_failure()

    def saved_steps(self) -> Iterator[SavedStep]:
        """Each saved step, in order, waiting for those to come. Raises RunFailed if the run fails.

        It begins with the run's first, or after `resume` on this machine with the first since then.
        """
        with contextlib.closing(self._events()) as events:
            yield from (saved_step_of(event) for event in events if event["event"] == "saved")

    def _was_resumed(self, ended: Background) -> bool:
        """A failure of one's own stands, unless the run is going on or has reached the end that was asked."""
        now = self.status()
        if now.phase == "active":
            return True
        if now.phase == "failed":
            return not ended.has_failed
        if now.saved is None or not ended.is_behind(now.saved.step):
            return False
        return not ended.has_failed or (now.phase == "done" and self._last_step in (None, now.saved.step))

    @contextlib.contextmanager
    def _stopped_by_interrupt(self) -> Iterator[None]:
        try:
            yield
        except KeyboardInterrupt:
            if self._process:
                self._process.ask_to_end()
            raise

    def _events(self) -> Generator[Event, None, None]:
        if self._process and self._process.has_ended:
            with contextlib.suppress(HaloError):  # its own events then tell what there is to tell
                if self._was_resumed(self._process):
                    self._process = None  # somebody else has resumed the run
        process = self._process or Background("watch", *self._where())
        try:
            with self._stopped_by_interrupt():
                yield from process.events()
        finally:
            if process is not self._process:
                process.end()

    def wait(self, progress: bool | None = None) -> Self:
        """Returns when the run is done or has been stopped. Raises RunFailed if it fails.

        progress: whether to show a bar; by default only in a notebook or a terminal.
        """
        if self._last_step is None and is_watched(progress):
            self._last_step = int(self._record()["definition"]["steps"])
        with (
            self._stopped_by_interrupt(),
            contextlib.closing(self._events()) as events,
            progress_bar(progress, self._last_step, "step") as bar,
        ):
            for event in events:
                if event["event"] == "done":
                    bar.total = event["step"]  # a model may end its run early
                if event["event"] in ("progress", "saved", "done"):
                    bar.update(event["step"] - bar.n)
        if self._submitted_steps is not None and not self._process:
            now = self._record()["definition"]
            if int(now.get("asked_steps", now["steps"])) != self._submitted_steps or "passed_ending" in now:
                name = self.path if self.number is None else self.number
                raise RunFailed(f"run {name} was given another last step meanwhile: {now['steps']}")
        return self

    def finish(self, progress: bool | None = None) -> Self:
        """Like `wait`, but raises RunFailed also if the run is stopped."""
        if self.wait(progress).status().phase != "done":
            remedy = "the same call" if self.number is None else "resume()"
            raise RunFailed(f"the run was stopped before its last step; {remedy} goes on with it")
        return self

    def stop(self, *, any_owner: bool = False) -> None:
        """Saves the step that the run has reached, and stops it.

        any_owner: also if another user has submitted it.
        """
        if self._process:
            self._process.end()
        try:  # somebody else may have resumed it
            is_active = self.status().phase == "active"
        except BadInput:
            if self._process:
                return  # the run is gone
            raise
        if is_active:
            call("stop", *self._where(), *switches(any_owner=any_owner))

    def resume(
        self,
        *,
        steps: int | None = None,
        nodes: int | None = None,
        model: ModelLike | None = None,
        stored_model: bool = False,
        other_compiler: bool = False,
        any_owner: bool = False,
        as_is: bool = False,
    ) -> Self:
        """Goes on from the last saved step, in the background, to `steps` in all if that is given.

        stored_model: goes on with the run's own model, although its source has been edited since.
        model: the run's model, if it must be built again and the run holds no sources.
        other_compiler: as for `origin`.
        any_owner: lets `steps` change the end of a cluster's run that another user has submitted.
        as_is: goes on with a run of halo 0.1.0 that may have had an id twice.
        """
        options = flags(steps=steps, model=model and model_argument(model))
        options += switches(stored_model=stored_model, other_compiler=other_compiler)
        options += switches(any_owner=any_owner, as_is=as_is)
        definition = self._record()["definition"]
        self._submitted_steps = None
        self._last_step = steps or int(definition["steps"])
        if self.number is None:
            self._process = start_local("resume", str(self.path), *options, *flags(nodes=nodes))
        elif nodes is None:
            call("resume", *options, *flags(cluster=self.path, run=self.number))
        else:
            raise BadInput("leave out nodes: a run on a cluster uses all that are there")
        return self

    def origin(
        self,
        step: int | None = None,
        *,
        from_here: bool = False,
        past_treatments: bool = False,
        stored_model: bool = False,
        other_compiler: bool = False,
        without_past: bool = False,
    ) -> Origin:
        """A saved step, as the `first_state` of another run or the `start` of a sweep.

        from_here: a branch's changes hold from this step on, whatever they would have done before it.
        past_treatments: another name for from_here.
        stored_model: as for `resume`.
        other_compiler: lets clang++ build a model that g++ built for this run, or the reverse.
        without_past: goes on without this run's observables, if they are unreadable or too many.
        """
        run = self._record()
        if step is None and "saved_step" not in run:
            raise BadInput("the run has saved no step yet")
        step = int(run["saved_step"]) if step is None else step
        seed = int(run["definition"]["seed"])
        words = (from_here or past_treatments, stored_model, other_compiler, without_past)
        return Origin(
            self.path, self._id, step, seed, *words, is_passing=run.get("phase", "RUN_ACTIVE") == "RUN_ACTIVE"
        )

    def branch(
        self,
        *,
        steps: int,
        parameters: Parameters | None = None,
        step: int | None = None,
        from_here: bool = False,
        past_treatments: bool = False,
        stored_model: bool = False,
        progress: bool | None = None,
        **others: Any,
    ) -> Run:
        """Runs from a saved step to `steps` in all, with these parameters changed, and returns that run.

        others: of `origin` and halosim.run, as `model`, `seed` and `dir`; or `cluster`, and those of submit.
            A branch of a cluster's run is on that cluster, unless it has a `dir`.
        """
        words = {name: others.pop(name, False) for name in ("other_compiler", "without_past")}
        origin = self.origin(step, from_here=from_here or past_treatments, stored_model=stored_model, **words)
        origin = origin.as_latest() if step is None else origin
        others |= {"steps": steps, "parameters": parameters, "first_state": origin}
        if self.number is not None and "dir" not in others:
            others.setdefault("cluster", self.path)
        if "cluster" not in others:
            return run(progress=progress, **others)
        return submit(**others).finish(progress)

    def archive(self, out: PathLike, *, step: int | None = None) -> Run:
        """Copies a saved step, with the model and the observables, to a new folder, and opens that."""
        call("archive", *self._where(), *flags(out=out, step=step))
        return Run(out)

    def verify(self, *, sample: bool = False) -> str:
        """Reads every copy, and raises RunFailed if one is damaged. Returns the report.

        sample: has the reference recompute windows of the last step instead.
        """
        return verdict("verify", *self._where(), *switches(sample=sample))

    def profile(self, seconds: int = 5) -> Profile:
        """Samples the nodes for so long while the run goes on, and tells where their time went."""
        return Profile.of_command(*flags(cluster=self.path, seconds=seconds))

    def diff(self, other: Run, *, step: int | None = None, other_step: int | None = None) -> str:
        """Names the first agent and field in which two saved steps differ. It is empty if they are equal.

        With no step, it compares the latest that both runs hold. If they are equal there, it raises BadInput
        unless one of them ends at that step, and the other has computed it or ends there too.
        """
        runs = [run._record() for run in (self, other) if step is None and other_step is None]
        options = flags(run=self._id, other_run=other._id, step=step, other_step=other_step)
        done = completed("diff", str(self.path), str(other.path), *options)
        pass_on(done.stderr)
        if done.returncode != 0 and not done.stdout:
            raise failure(done.returncode, done.stderr)
        if done.returncode == 0 and runs:
            require_shared_end(runs)
        return done.stdout.rstrip() if done.returncode != 0 else ""

    def forget(self, *, any_owner: bool = False) -> None:
        """Deletes a cluster's run that has ended, with its saved steps. `any_owner` is as for `stop`."""
        if self.number is None:
            raise BadInput("only a cluster forgets runs; delete this one's folder")
        call("forget", *flags(cluster=self.path, run=self.number), *switches(any_owner=any_owner))


def start_local(
    *arguments: str, keep: contextlib.ExitStack | None = None, show_prints: bool = True
) -> Background:
    """Returns once the nodes have taken the run, so that bad input is raised here and not later."""
    process = Background(*arguments, keep=keep, show_prints=show_prints)
    try:
        next((event for event in process.events() if event["event"] not in BEFORE_THE_RUN), None)
    except (HaloWarning, KeyboardInterrupt):  # the user will get no Run to stop
        process.end()
        raise
    return process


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
    model: ModelLike | None = None,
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
    model: ModelLike | None = None,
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
    model: ModelLike | None = None,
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
