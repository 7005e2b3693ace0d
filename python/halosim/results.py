"""Reading what a run has saved and recorded."""

from __future__ import annotations

import contextlib
import heapq
import json
import operator
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar

import h5py
import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import ArrayLike
from typing_extensions import Unpack

from halosim import films, pictures
from halosim.ancestry import Ancestry, ancestry_of
from halosim.arrays import Agents, names_in, only_name, read_rows, sorted_by_id, unescaped
from halosim.command import call, warn
from halosim.connectomes import Connectome
from halosim.errors import BadInput, HaloError
from halosim.frames import Frame
from halosim.labels import Labels, unit_attributes
from halosim.options import PathLike, flags
from halosim.recording import frames_in, lineage_of, table_in
from halosim.series import Series
from halosim.shapes import Style, check_style, fields_to_draw, slice_to_read
from halosim.stream import AgentStream, agent_stream, in_chunks, joined
from halosim.tables import AXES, AgentFrame

if TYPE_CHECKING:
    from matplotlib.axes import Axes

T = TypeVar("T")
NO_AGENTS = 1e-30  # as a sample
NOWHERE = [0, 0, 0, 1e-30, 1e-30, 1e-30]  # as a box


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
    # These two do not count when statuses are compared.
    name: str = field(default="", compare=False)  #: as given to `submit`
    owner: str = field(
        default="", compare=False
    )  #: the user who submitted it; empty if halo 0.3.0 or earlier did
    ancestry: Ancestry = field(default_factory=Ancestry)  #: the runs that it is a branch of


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


def labels_in(file: h5py.File) -> Labels:
    return Labels(**json.loads(file["provenance"][:].tobytes()).get("labels", {}))


def grid_in(file: h5py.File, name: str | None) -> xr.DataArray:
    dataset = only_name(list(file["grids"]), name, "grid")
    values, name, labels = np.transpose(file["grids"][dataset][...]), unescaped(dataset), labels_in(file)
    centres = {
        axis: (axis, (np.arange(count) + 0.5) * side / count, unit_attributes(labels.length_unit))
        for axis, count, side in zip(AXES, values.shape, file.attrs["size"])
    }
    coordinates = {**centres, "step": int(np.ravel(file.attrs["step"])[0])}
    if labels.time is not None:
        coordinates["time"] = ((), labels.time, unit_attributes(labels.time_unit))
    return xr.DataArray(values, coordinates, AXES, name, unit_attributes(labels.units.get(name)))


class Results:
    """The part of Run that only reads."""

    def __init__(self, path: PathLike, number: int | None = None) -> None:
        self.path = Path(path).absolute()  #: the run's folder, or the cluster file
        self._id = number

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
        kept, definition = [int(step) for step in run["kept_steps"]], run["definition"]
        return Status(
            phase,
            run["reason"],
            saved,
            kept,
            definition["name"],
            definition["owner"],
            ancestry_of(definition),
        )

    def _read_latest(self, read: Callable[[Results, int], T], status: Status | None = None) -> T:
        """For several commands that must see one step: the latest, or the one that was so in `status`.

        If the run deletes it meanwhile, they read a copy of the one that is then the latest.
        """
        if (saved := (status or self.status()).saved) is None:
            raise BadInput("the run has saved no step yet")
        try:
            return read(self, saved.step)
        except HaloError:
            if self.status().saved == saved:
                raise
        with tempfile.TemporaryDirectory(prefix="halosim-") as folder:
            call("archive", *self._where(), *flags(out=Path(folder, "step")))
            return Results(Path(folder, "step"))._read_latest(read)

    def observables(self) -> pd.DataFrame:
        """A row for each step up to the latest saved one: agents, births, deaths and the model's observables.

        Row t has the count in state t, and what was observed by the rules that read state t - 1.
        A histogram has a column for each bin: name.0, name.1 and so on.
        A branch begins with the rows of the run that it came from.
        If the model gives units, the last column is the time, and attrs["units"] has them.
        """
        return self._series().to_frame()

    def _series(self) -> Series:
        with self._exported("observables", with_past=True, labels=True) as path:
            return Series.parse(path.read_bytes().decode())

    def agents(
        self,
        kind: str | None = None,
        *,
        step: int | None = None,
        fields: Sequence[str] | None = None,
        box: ArrayLike | None = None,
        sample: float | None = None,
        part: tuple[int, int] | None = None,
        # Off, since `agents.health == 1` would then match no row. It changes no speed. Turn it on for tables
        # and plots that people read. See journal/units-and-names.md.
        names: bool = False,
    ) -> AgentFrame:
        """A DataFrame of the agents of one kind, in order of id. `kind` may be left out if there is only one.

        fields: which to read, beside "id" and "position"; all by default.
        box: only those with low <= position < high, given as (low, high).
        sample: only about this fraction, and the same agents in every step.
        part: (i, n) reads the ith of n slabs of the world, from 0, so that n processes can share the work.
        names: gives enums by name, as pandas categories.
        """
        with self._kind(kind, step, fields, box, sample, part) as stream:
            return stream.frame_of(None, sorted_by_id(joined(stream)), names)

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
            return grid_in(file, name)

    def table(
        self,
        name: str,
        *,
        kinds: str | Sequence[str] | None = None,
        fields: Sequence[str] | None = None,
        first_step: int | None = None,
        last_step: int | None = None,
        box: ArrayLike | None = None,
        sample: float | None = None,
        names: bool = False,
    ) -> AgentFrame:
        """One of the model's tables of events; or "frames", "births" or "deaths", if those are recorded.

        Each row has the agent's kind, id and position, and the step. They are in order of step, kind and id.
        The other arguments are as for `agents`.
        """
        chosen = flags(kinds=kinds, fields=fields, box=box_numbers(box), sample=sample)
        steps = flags(first_step=first_step, last_step=last_step)
        with agent_stream(*self._where(), "--table", name, *chosen, *steps) as stream:
            return table_in(stream, names)

    def lineage(self, kinds: str | Sequence[str] | None = None) -> pd.DataFrame:
        """For a run with the option `lineage`: by id, every agent that was born, has died or has had a child.

        Its columns are kind, parent, the steps `born` and `died`, the `founder` of its family, and its
        `generation`, which is 0 for a founder. What is not known, or has not happened, is missing.
        So are the founder and the generation of a family that begins with a kind that is not recorded.
        """
        run = self._record()
        with contextlib.ExitStack() as stack:
            state = None
            if "saved_step" in run:
                state = stack.enter_context(agent_stream(*self._where(), *flags(fields=[])))
            # Both tables end at one step, even if the run goes on.
            last_step = state.head["step"] if state else None if run["phase"] == "RUN_DONE" else 0
            births, deaths = (self.table(name, last_step=last_step) for name in ("births", "deaths"))
            lineage = lineage_of(births, deaths, state, run["definition"]["recording"]["lineage"]["kinds"])
        if kinds is None:
            return lineage
        chosen = self.table("births", kinds=kinds, last_step=0)["kind"].cat.categories
        return lineage[lineage["kind"].isin(chosen)]

    def connectome(
        self, neurons: str = "Neuron", synapses: str = "Synapse", *, step: int | None = None
    ) -> Connectome:
        """The neurons and synapses of these kinds. A synapse needs the ids `pre` and `post`."""

        def read(source: Results, step: int) -> Connectome:
            return Connectome.of(
                *(source.agents(kind, step=step, names=True) for kind in (neurons, synapses))
            )

        return self._read_latest(read) if step is None else read(self, step)

    def frames(
        self,
        steps: Iterable[int] | None = None,
        *,
        recorded: bool | str | None = None,
        **style: Unpack[Style],
    ) -> Iterator[Frame]:
        """The frames that the run has recorded, in order of step; or else one of each kept step.

        steps: only these. A kept step may be among them, though no film has it.
        recorded: False takes the kept steps anyway, as `grid` does. A name chooses among several films.
        Of a kept step only what `style` needs is read: of over 300,000 agents a slice, as thick as `cut`.
        """
        check_style(style)
        steps = None if steps is None else list(steps)
        name = self._film_name(recorded, style, steps or ())
        if name is None:
            yield from self._kept_frames(steps, style)
            return
        wanted = None if steps is None else set(steps)
        (film,) = (one for one in self._record()["definition"]["recording"]["frames"] if one["name"] == name)
        only_kept = {step for step in wanted or () if recorded is None and step % int(film["every"]) != 0}
        only_kept &= set(self.status().kept_steps if only_kept else ())
        if wanted is None or not only_kept:
            yield from self._recorded_frames(film, wanted, style)
            return
        filmed = self._recorded_frames(film, wanted - only_kept, style) if wanted != only_kept else ()
        kept = self._kept_frames(sorted(only_kept), style)
        yield from heapq.merge(filmed, kept, key=lambda frame: frame.step)

    def _recorded_frames(self, film: Any, wanted: set[int] | None, style: Style) -> Iterator[Frame]:
        between = flags(first_step=min(wanted), last_step=max(wanted)) if wanted else []
        share = f"a sample of {100 * film['sample']:.3g}%" if film.get("sample", 1) < 1 else ""
        with agent_stream(*self._where(), f"--table={film['name']}", *between) as stream:
            for frame in frames_in(stream, wanted):
                notes = [share, slice_to_read(frame.size, 0, style)[1]]
                yield replace(frame, note=", ".join(filter(None, notes)))

    def _film_name(self, recorded: bool | str | None, style: Style, steps: Sequence[int] = ()) -> str | None:
        """By default, the first film that has all of `steps`."""
        if recorded is False or (recorded is None and "grid" in style):
            return None
        every = {
            film["name"]: int(film["every"])
            for film in self._record()["definition"].get("recording", {}).get("frames", [])
        }
        if recorded and (not every or recorded not in (True, *every)):
            raise BadInput(f"the run has recorded no such frames; it has {', '.join(every) or 'none'}")
        if isinstance(recorded, str):
            return recorded
        return min(every, key=lambda name: sum(step % every[name] != 0 for step in steps), default=None)

    def _kept_frames(self, steps: Sequence[int | None] | None, style: Style) -> Iterator[Frame]:
        """A step that is None is the latest."""
        status = self.status()
        if status.saved is None:
            raise BadInput("the run has saved no step yet")
        with self._exported("hdf5", box=NOWHERE) as path, h5py.File(path, locking=False) as file:
            size = tuple(map(float, file.attrs["size"]))
            periodic = tuple(map(bool, file.attrs["periodic"]))
            fields = fields_to_draw([names_in(kind, "fields") for kind in file["agents"].values()], style)
        counts = {status.saved.step: status.saved.agents}

        def read(source: Results, step: int) -> Frame:
            if step not in counts:
                ledger = source.observables()
                counts.update(zip(ledger.index - 1, ledger["agents"] + ledger["deaths"] - ledger["births"]))
                counts.update(zip(ledger.index, ledger["agents"]))
            box, note = slice_to_read(size, counts.get(step, 0), style)
            with (
                source._exported("hdf5", step=step, fields=fields, box=box) as path,
                h5py.File(path, locking=False) as file,
            ):
                agents = {kind: sorted_by_id(read_rows(group)) for kind, group in file["agents"].items()}
                labels = labels_in(file)
            grids = {style["grid"]: source.grid(style["grid"], step=step).values} if "grid" in style else {}
            return Frame(step, size, agents, grids, periodic, note, labels)

        for step in [*status.kept_steps[:-1], None] if steps is None else steps:
            yield self._read_latest(read, status) if step is None else read(self, step)

    def picture(
        self,
        out: PathLike | None = None,
        *,
        step: int | None = None,
        ax: Axes | None = None,
        **style: Unpack[Style],
    ) -> Axes:
        """Draws a saved step or a recorded frame, and saves it as `out` if that is given.

        The options, which halosim.Style explains: color, kinds, view, cut, at, grid, diameter, lines, cmap.
        """
        check_style(style)
        is_kept = step in self.status().kept_steps
        (frame,) = (
            self._kept_frames([step], style) if step is None or is_kept else self.frames([step], **style)
        )
        return pictures.picture(frame, out, ax=ax, **style)

    def animation(
        self,
        out: PathLike | None = None,
        *,
        steps: Iterable[int] | None = None,
        fps: float = 8,
        recorded: bool | str | None = None,
        **style: Unpack[Style],
    ) -> films.Animation:
        """Like `picture`, for each of `frames`. A notebook plays it; `out` may be a .gif, .html or .mp4."""
        if steps is None and not self._film_name(recorded, style) and len(self.status().kept_steps) == 1:
            remedy = (
                "keep_every=N, since frames hold no grid" if "grid" in style else "frames=N or keep_every=N"
            )
            raise BadInput(f"the run has kept only one step; run it with {remedy}")
        if steps is None and recorded is None and "grid" in style and self._film_name(None, {}):
            warn("recorded frames hold no grid, so this film has only the kept steps; recorded=False says so")
        return films.animation(self.frames(steps, recorded=recorded, **style), out, fps=fps, **style)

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
        selection = {"kinds": kind, "step": step, "fields": fields, "box": box_numbers(box), "sample": sample}
        return agent_stream(*self._where(), *flags(**selection, part=part_text(part)))

    @contextlib.contextmanager
    def _exported(self, format: str, **selection: Any) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="halosim-") as folder:
            path = Path(folder, "export")
            call("export", *self._where(), *flags(out=path, format=format, **selection))
            yield path
