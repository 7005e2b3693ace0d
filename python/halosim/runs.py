"""A run, on this machine or on a cluster: following it, and reading what it has saved."""

from __future__ import annotations

import contextlib
import json
import operator
import tempfile
from collections.abc import Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import h5py
import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import ArrayLike
from typing_extensions import Self, Unpack

from halosim import pictures
from halosim.arrays import Agents, names_in, only_name, read_rows, sorted_by_id
from halosim.command import Background, Event, call, completed, failure, pass_on, verdict
from halosim.display import is_watched, progress_bar
from halosim.errors import BadInput, HaloError, HaloWarning, RunFailed
from halosim.frames import Frame
from halosim.options import PathLike, flags, model_argument, switches
from halosim.scenario import Origin, Parameters
from halosim.series import Series
from halosim.shapes import Style, check_style, fields_to_draw, slice_to_read
from halosim.stream import AgentStream, agent_stream, in_chunks, joined
from halosim.tables import AXES, AgentFrame, frame_of

if TYPE_CHECKING:
    from matplotlib.axes import Axes

NO_AGENTS = 1e-30  # as a sample
NOWHERE = [0, 0, 0, 1e-30, 1e-30, 1e-30]  # as a box
BEFORE_THE_RUN = ("folder", "node", "print", "submitted", "warning")  # events


@dataclass(frozen=True)
class SavedStep:
    """Two states with the same digest are the same, bit for bit."""

    step: int
    agents: int
    digest: str


@dataclass(frozen=True)
class Status:
    phase: Literal["active", "done", "stopped", "failed"]
    reason: str  #: why it is waiting, has stopped or has failed
    saved: SavedStep | None  #: the latest
    kept_steps: list[int]  #: those that can be read


def saved_step_of(event: Event) -> SavedStep:
    return SavedStep(event["step"], event["agents"], event["digest"])


def box_numbers(box: ArrayLike | None) -> list[float] | None:
    if box is None:
        return None
    with contextlib.suppress(TypeError, ValueError):
        corners = np.asarray(box, dtype=float)
        if corners.shape == (2, 3) and (corners[0] < corners[1]).all():
            return list(corners.flat)
    raise BadInput(
        f"box must be a low and a high corner, such as ((0, 0, 0), (10, 10, 10)), not {box!r}; "
        "the second must be higher on all three axes, even in a flat world"
    )


def part_text(part: tuple[int, int] | None) -> str | None:
    """Python counts parts from 0, and the command from 1."""
    if part is None:
        return None
    with contextlib.suppress(TypeError, ValueError):
        index, count = map(operator.index, part)
        if 0 <= index < count:
            return f"{index + 1}/{count}"
    raise BadInput(f"part must be (i, n), with i from 0 to n - 1, not {part!r}")


class Run:
    """Get one from run, start, submit or open_run. All that it returns comes from saved steps.

    Where a method takes `step`, the default is the latest saved step. Earlier ones are deleted, unless the
    run was told to keep them: see the options `keep` and `keep_every`.
    As a context manager, it stops a run that this process started on this machine.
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
        self.path = Path(path).absolute()  #: the run's folder, or the cluster file
        self.number = number  #: among a cluster's runs; None for a folder
        self.reused = reused  #: whether `start` or `run` found it finished, and computed nothing
        self._process = process
        self._last_step = last_step  # for the progress bar
        self._submitted_steps = submitted_steps  # until this object resumes the run
        # A folder's run has a number too, which tells it from a run that overwrites it.
        self._id = found_id or number
        if number is None:
            try:
                with contextlib.suppress(HaloError):  # the first use reports it
                    self._record()
            except (HaloWarning, KeyboardInterrupt):  # the user will get no Run to stop
                self.__exit__()
                raise

    def __repr__(self) -> str:
        return f"Run({str(self.path)!r}, {self.number})"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._process:
            self._process.end()

    def _where(self) -> list[str]:
        return [str(self.path), *flags(run=self._id)]

    def _record(self) -> Any:
        runs = json.loads(call("status", str(self.path), "--json"))["runs"]
        matching = [run for run in runs if self._id in (None, int(run["run"]))]
        if not matching:
            known = ", ".join(run["run"] for run in runs) or "none"
            raise BadInput(f"{self.path} has no such run; it has {known}")
        self._id = int(matching[-1]["run"]) or None
        return matching[-1]

    def status(self) -> Status:
        run = self._record()
        saved = (
            SavedStep(int(run["saved_step"]), int(run["agents"]), run["digest"])
            if "saved_step" in run
            else None
        )
        phase = run["phase"].removeprefix("RUN_").lower()
        return Status(phase, run["reason"], saved, [int(step) for step in run["kept_steps"]])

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

    def _events(self) -> Generator[Event, None, None]:
        if self._process and self._process.has_ended:
            with contextlib.suppress(HaloError):  # its own events then tell what there is to tell
                if self._was_resumed(self._process):
                    self._process = None  # somebody else has resumed the run
        process = self._process or Background("watch", *self._where())
        try:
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

    def stop(self) -> None:
        """Saves the step that the run has reached, and stops it."""
        if self._process:
            self._process.end()
        try:  # somebody else may have resumed it
            is_active = self.status().phase == "active"
        except BadInput:
            if self._process:
                return  # the run is gone
            raise
        if is_active:
            call("stop", *self._where())

    def resume(
        self,
        *,
        steps: int | None = None,
        nodes: int | None = None,
        model: PathLike | None = None,
        stored_model: bool = False,
    ) -> Self:
        """Goes on from the last saved step, in the background, to `steps` in all if that is given.

        stored_model: goes on with the run's own model, although its source has been edited since.
        model: the run's model, if it must be built again and the run holds no sources.
        """
        options = flags(steps=steps, model=model and model_argument(model))
        options += switches(stored_model=stored_model)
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
        self, step: int | None = None, *, past_treatments: bool = False, stored_model: bool = False
    ) -> Origin:
        """A saved step, as the `first_state` of another run or the `start` of a sweep.

        past_treatments: lets a branch differ in treatments that are over by then, which it does not give.
        stored_model: as for `resume`.
        """
        run = self._record()
        if step is None and "saved_step" not in run:
            raise BadInput("the run has saved no step yet")
        step = int(run["saved_step"]) if step is None else step
        return Origin(
            self.path, self._id, step, int(run["definition"]["seed"]), past_treatments, stored_model
        )

    def branch(
        self,
        *,
        steps: int,
        parameters: Parameters | None = None,
        step: int | None = None,
        past_treatments: bool = False,
        stored_model: bool = False,
        progress: bool | None = None,
        **others: Any,
    ) -> Run:
        """Runs from a saved step to `steps` in all, with these parameters changed, and returns that run.

        others: those of halosim.run, such as `model`, `seed` and `dir`; or `cluster`, and those of submit.
            A branch of a cluster's run is on that cluster, unless it has a `dir`.
        """
        from halosim import launch  # which imports this module

        origin = self.origin(step, past_treatments=past_treatments, stored_model=stored_model)
        others |= {"steps": steps, "parameters": parameters, "first_state": origin}
        if self.number is not None and "dir" not in others:
            others.setdefault("cluster", self.path)
        if "cluster" not in others:
            return launch.run(progress=progress, **others)
        return launch.submit(**others).finish(progress)

    def archive(self, out: PathLike, *, step: int | None = None) -> Run:
        """Copies a saved step, with the model and the observables, to a new folder, and opens that."""
        call("archive", *self._where(), *flags(out=out, step=step))
        return Run(out)

    def verify(self, *, sample: bool = False) -> str:
        """Reads every copy, and raises RunFailed if one is damaged. Returns the report.

        sample: has the reference recompute windows of the last step instead.
        """
        return verdict("verify", *self._where(), *switches(sample=sample))

    def diff(self, other: Run, *, step: int | None = None, other_step: int | None = None) -> str:
        """Names the first agent and field in which two saved steps differ. It is empty if they are equal."""
        options = flags(run=self._id, other_run=other._id, step=step, other_step=other_step)
        done = completed("diff", str(self.path), str(other.path), *options)
        pass_on(done.stderr)
        if done.returncode != 0 and not done.stdout:
            raise failure(done.returncode, done.stderr)
        return done.stdout.rstrip() if done.returncode != 0 else ""

    def forget(self) -> None:
        """Deletes a cluster's run that has ended, with its saved steps."""
        if self.number is None:
            raise BadInput("only a cluster forgets runs; delete this one's folder")
        call("forget", *flags(cluster=self.path, run=self.number))

    def observables(self) -> pd.DataFrame:
        """A row for each step up to the latest saved one: agents, births, deaths and the model's observables.

        Row t has the count in state t, and what was observed by the rules that read state t - 1.
        A histogram has a column for each bin: name.0, name.1 and so on.
        A branch begins with the rows of the run that it came from.
        """
        with self._exported("observables", with_past=True) as path:
            return Series.parse(path.read_bytes().decode()).to_frame()

    def agents(
        self,
        kind: str | None = None,
        *,
        step: int | None = None,
        fields: Sequence[str] | None = None,
        box: ArrayLike | None = None,
        sample: float | None = None,
        part: tuple[int, int] | None = None,
    ) -> AgentFrame:
        """A DataFrame of the agents of one kind, in order of id. `kind` may be left out if there is only one.

        fields: which to read, beside "id" and "position"; all by default.
        box: only those with low <= position < high, given as (low, high).
        sample: only about this fraction, and the same agents in every step.
        part: (i, n) reads the ith of n slabs of the world, from 0, so that n processes can share the work.
        """
        with self._kind(kind, step, fields, box, sample, part) as stream:
            return frame_of(sorted_by_id(joined(stream)), stream.ids, stream.vectors)

    def arrays(
        self,
        kind: str | None = None,
        *,
        step: int | None = None,
        fields: Sequence[str] | None = None,
        box: ArrayLike | None = None,
        sample: float | None = None,
        part: tuple[int, int] | None = None,
    ) -> Agents:
        """Like `agents`, as a dict of NumPy arrays. An id is two numbers there, which takes less memory."""
        with self._kind(kind, step, fields, box, sample, part) as stream:
            return sorted_by_id(joined(stream))

    def agent_chunks(
        self,
        kind: str | None = None,
        *,
        rows: int = 1_000_000,
        step: int | None = None,
        fields: Sequence[str] | None = None,
        box: ArrayLike | None = None,
        sample: float | None = None,
        part: tuple[int, int] | None = None,
    ) -> Iterator[Agents]:
        """Like `arrays`, for more than fits in memory: `rows` at a time, in no particular order."""
        if not isinstance(rows, (int, np.integer)) or rows < 1:
            raise BadInput(f"rows must be a whole number of at least 1, not {rows!r}")
        with self._kind(kind, step, fields, box, sample, part) as stream:
            yield from in_chunks(stream, rows)

    def grid(self, name: str | None = None, *, step: int | None = None) -> xr.DataArray:
        """The concentration in each voxel, indexed [x, y, z], with the voxels' centres as coordinates.

        `name` may be left out if there is one grid.
        """
        with (
            self._exported("hdf5", step=step, sample=NO_AGENTS) as path,
            h5py.File(path, locking=False) as file,
        ):
            grid = file["grids"][only_name(list(file["grids"]), name, "grid")]
            values = np.transpose(grid[...])
            centres = {
                axis: (np.arange(count) + 0.5) * side / count
                for axis, count, side in zip(AXES, values.shape, file.attrs["size"])
            }
            coordinates = {**centres, "step": int(np.ravel(file.attrs["step"])[0])}
            return xr.DataArray(values, coordinates, dims=AXES, name=name or grid.name.rpartition("/")[2])

    def frames(self, steps: Iterable[int] | None = None, **style: Unpack[Style]) -> Iterator[Frame]:
        """What `picture` and `animation` need of each of `steps`; by default of all that are kept.

        Of more than 300,000 agents only a slice is read, unless `cut` says how thick that is to be.
        """
        check_style(style)
        status = self.status()
        if status.saved is None:
            raise BadInput("the run has saved no step yet")
        with self._exported("hdf5", box=NOWHERE) as path, h5py.File(path, locking=False) as file:
            size = tuple(map(float, file.attrs["size"]))
            periodic = tuple(map(bool, file.attrs["periodic"]))
            fields = fields_to_draw([names_in(kind, "fields") for kind in file["agents"].values()], style)
        box, note = slice_to_read(size, status.saved.agents, style)
        for step in status.kept_steps if steps is None else steps:
            with (
                self._exported("hdf5", step=step, fields=fields, box=box) as path,
                h5py.File(path, locking=False) as file,
            ):
                agents = {kind: sorted_by_id(read_rows(group)) for kind, group in file["agents"].items()}
            grids = {style["grid"]: self.grid(style["grid"], step=step).values} if "grid" in style else {}
            yield Frame(step, size, agents, grids, periodic, note)

    def picture(
        self,
        out: PathLike | None = None,
        *,
        step: int | None = None,
        ax: Axes | None = None,
        **style: Unpack[Style],
    ) -> Axes:
        """Draws a saved step with Matplotlib, and saves it as `out` if that is given.

        The options, which halosim.Style explains: color, kinds, view, cut, at, grid, diameter, lines, cmap.
        """
        (frame,) = self.frames(self.status().kept_steps[-1:] if step is None else [step], **style)
        return pictures.picture(frame, out, ax=ax, **style)

    def animation(
        self,
        out: PathLike | None = None,
        *,
        steps: Iterable[int] | None = None,
        fps: float = 8,
        **style: Unpack[Style],
    ) -> pictures.Animation:
        """Like `picture`, for each kept step. A notebook plays it; `out` may be a .gif, .html or .mp4."""
        if steps is None and len(self.status().kept_steps) == 1:
            raise BadInput("the run has kept only one step; run it with keep_every=N to keep every Nth")
        return pictures.animation(self.frames(steps, **style), out, fps=fps, **style)

    def export(self, out: PathLike, format: str, *, step: int | None = None, **options: Any) -> None:
        """Writes files for other tools, in any format of `halo export`, such as "csv", "vtkhdf" or "swc".

        options: that command's others, such as kinds=["Soma"], radius_field="size" or box=(low, high).
        """
        options["box"] = box_numbers(options.get("box"))
        if not isinstance(options.get("part"), str):
            options["part"] = part_text(options.get("part"))
        call("export", *self._where(), *flags(out=out, format=format, step=step, **options))

    def _kind(
        self,
        kind: str | None,
        step: int | None,
        fields: Sequence[str] | None,
        box: ArrayLike | None,
        sample: float | None,
        part: tuple[int, int] | None,
    ) -> contextlib.AbstractContextManager[AgentStream]:
        fields = None if fields is None else fields or ["id"]
        selection = {"kinds": kind, "step": step, "fields": fields, "box": box_numbers(box), "sample": sample}
        return agent_stream(*self._where(), *flags(**selection, part=part_text(part)))

    @contextlib.contextmanager
    def _exported(self, format: str, **selection: Any) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="halosim-") as folder:
            path = Path(folder, "export")
            call("export", *self._where(), *flags(out=path, format=format, **selection))
            yield path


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
