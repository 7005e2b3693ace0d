"""Projects a frame onto a plane. Every agent becomes a capsule: a disc, or a line with round ends."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypedDict

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from halosim.arrays import Agents, rows_of
from halosim.errors import BadInput
from halosim.frames import Frame
from halosim.tables import AXES, arrays_to_draw

Floats = NDArray[np.float64]
MOST_AGENTS = 300_000  # more are slow to draw, and hide each other


class Style(TypedDict, total=False):
    """How agents are drawn. By default each kind has a colour, and what is farther away is paler.

    An agent is a disc as wide as its field `diameter` or twice its `radius`, or else a dot. One whose field
    `parent` names another agent is a line from that one, as neurites are. Those fields may be inside a
    nested struct.
    """

    color: str  #: a field, or "x", "y" or "z". For a vector its length is used
    kinds: Sequence[str]  #: only these
    view: str  #: the axes to the right and up, such as "xy"; by default "xz", unless the world is flat
    cut: float  #: only a slice of this thickness, to see the inside
    at: float  #: where the slice is, and that of the grid; by default in the middle of the world
    grid: str  #: shows this grid behind the agents
    diameter: float  #: for agents that have no such field
    lines: bool  #: False draws agents that have a parent as discs too
    cmap: str  #: Matplotlib's colour map for `color`


@dataclass(frozen=True)
class Shapes:
    """One row for each agent, the farthest first."""

    frame: Frame  #: without its agents and grids
    starts: Floats
    ends: Floats
    depths: Floats
    diameters: Floats  #: NaN for a dot
    kinds: pd.Categorical
    values: Floats  #: of the field that gives the colour; NaN where a kind lacks it
    is_whole: bool  #: whether that field has a type for whole numbers
    unit: str  #: of that field
    names: dict[int, str]  #: of its values, if it is an enum
    grid: Floats | None  #: indexed [up, right]


def check_style(style: Style) -> None:
    for name in style:
        if name not in Style.__annotations__:
            raise BadInput(f"a picture has no option {name!r}; it has {', '.join(Style.__annotations__)}")
    if not style.get("cut", 1) > 0:
        raise BadInput("cut must be the thickness of the slice, above 0")


def axes_of(size: Sequence[float], style: Style) -> tuple[int, int, int]:
    """To the right, up, and away from the eye."""
    view = style.get("view") or ("xy" if size[2] == 0 else "yz" if size[0] == 0 < size[1] else "xz")
    if len(view) != 2 or len(set(view) & set(AXES)) != 2:
        raise BadInput(f'view must be two of x, y and z, such as "xy", not {view!r}')
    right, up = (AXES.index(axis) for axis in view)
    return right, up, 3 - right - up


def middle_of(size: Sequence[float], style: Style) -> float:
    return style.get("at", size[axes_of(size, style)[2]] / 2)


def field_named(fields: Collection[str], name: str) -> str | None:
    """That field, or else the first of that name in a nested struct."""
    return name if name in fields else next((each for each in fields if each.endswith(f".{name}")), None)


def fields_to_draw(kinds: Sequence[Collection[str]], style: Style) -> list[str]:
    """`kinds` has the names of each kind's fields."""
    color = style.get("color", "x")
    if color not in AXES and not any(field_named(fields, color) for fields in kinds):
        raise no_such_field(color, kinds)
    wanted = {
        field_named(fields, name)
        for fields in kinds
        for name in ("id", "diameter", "radius", "parent", color)
    }
    return sorted(filter(None, wanted))


def no_such_field(name: str, kinds: Iterable[Collection[str]]) -> BadInput:
    known = sorted({field for fields in kinds for field in fields} - {"id", "position"})
    return BadInput(f"there is no field {name!r}; choose from {', '.join([*known, *AXES])}")


def slice_to_read(size: Sequence[float], agents: int, style: Style) -> tuple[list[float] | None, str]:
    """The box that a picture needs, or None for the whole world, and what its title says of that."""
    away = axes_of(size, style)[2]
    if size[away] == 0 or ("cut" not in style and agents <= MOST_AGENTS):
        return None, ""
    thickness = style.get("cut", size[away] * MOST_AGENTS / max(agents, 1))
    low, high = (middle_of(size, style) + sign * thickness / 2 for sign in (-1, 1))
    box = [-1.0, -1.0, -1.0, *(side + 1 for side in size)]
    box[away], box[away + 3] = low, high
    return box, f"{AXES[away]} from {low:.4g} to {high:.4g}"


def starts_of(arrays: Agents, everyone: Agents | None, frame: Frame) -> Floats:
    """Where each agent's line begins: at the nearest image of its parent, or else at itself."""
    own, parent = np.asarray(arrays["position"], dtype=float), field_named(arrays, "parent")
    if everyone is None or parent is None or np.shape(arrays[parent])[1:] != (2,) or len(own) == 0:
        return own
    rows = rows_of(arrays[parent], everyone)
    offsets = np.where(rows[:, None] >= 0, everyone["position"][rows] - own, 0)
    for axis in np.flatnonzero(frame.periodic):
        offsets[:, axis] -= frame.size[axis] * np.round(offsets[:, axis] / frame.size[axis])
    return np.asarray(own + offsets, dtype=float)


def diameters_of(arrays: Agents, style: Style) -> Floats:
    own = [name for name in ("diameter", "radius") if name in arrays]  # which come before a part's
    for name in own or ("diameter", "radius"):
        if field := field_named(arrays, name):
            return np.asarray((2 if name == "radius" else 1) * np.asarray(arrays[field], dtype=float))
    return np.full(len(arrays["position"]), style.get("diameter", np.nan))


def values_of(arrays: Agents, color: str) -> NDArray[Any] | None:
    if color in AXES:
        return np.asarray(arrays["position"], dtype=float)[:, AXES.index(color)]
    name = field_named(arrays, color)
    if name is None:
        return None
    values = np.asarray(arrays[name])
    if len(values) and isinstance(values.flat[0], str):
        raise BadInput(f"color needs numbers, and {name!r} holds text; read enums without names=True")
    return values if values.ndim == 1 else np.linalg.norm(values.astype(float), axis=1)


def labels_of_field(frame: Frame, kinds: Mapping[str, Agents], name: str) -> tuple[str, dict[int, str]]:
    """Its unit, and its values' names. If kinds call a value differently, it has all their names."""
    fields = {kind: field for kind, arrays in kinds.items() if (field := field_named(arrays, name))}
    units = {frame.labels.units.get(field, "") for field in fields.values()}
    if name in AXES:
        return frame.labels.length_unit, {}
    enums = [frame.labels.enums.get(kind, {}).get(field, {}) for kind, field in fields.items()]
    by_number = [{number: text for text, number in enum.items()} for enum in enums]
    names = {
        number: " or ".join(dict.fromkeys(each.get(number, str(number)) for each in by_number))
        for enum in by_number
        for number in enum
    }
    return units.pop() if len(units) == 1 else "", names


def slice_of_grid(frame: Frame, style: Style) -> Floats | None:
    if "grid" not in style:
        return None
    if style["grid"] not in frame.grids:
        raise BadInput(
            f"there is no grid {style['grid']!r}; the frame has {', '.join(frame.grids) or 'none'}"
        )
    right, up, away = axes_of(frame.size, style)
    layers = np.transpose(np.asarray(frame.grids[style["grid"]], dtype=float), (away, up, right))
    layer = int(len(layers) * middle_of(frame.size, style) / (frame.size[away] or 1))
    return np.array(layers[min(max(layer, 0), len(layers) - 1)])


def project(frame: Frame, style: Style) -> Shapes:
    right, up, away = axes_of(frame.size, style)
    kinds = {
        kind: arrays_to_draw(agents) if isinstance(agents, pd.DataFrame) else agents
        for kind, agents in frame.agents.items()
    }
    for kind in style.get("kinds", ()):
        if kind not in kinds:
            raise BadInput(f"there is no kind {kind!r}; choose from {', '.join(kinds)}")
    named = [arrays for arrays in kinds.values() if np.shape(arrays.get("id", ()))[1:] == (2,)]
    everyone = None
    if named and style.get("lines", True):
        everyone = {name: np.concatenate([arrays[name] for arrays in named]) for name in ("id", "position")}

    parts: list[tuple[NDArray[Any], ...]] = [
        (np.empty((0, 3)),) * 2 + (np.empty(0),) * 2 + (np.empty(0, int),)
    ]
    types = []
    for kind in style.get("kinds", list(kinds)):
        arrays = kinds[kind]
        count = len(arrays["position"])
        values = values_of(arrays, style["color"]) if "color" in style else None
        types += [] if values is None else [values.dtype.kind]
        parts.append(
            (
                starts_of(arrays, everyone, frame),
                np.asarray(arrays["position"], dtype=float),
                diameters_of(arrays, style),
                np.full(count, np.nan) if values is None else values,
                np.full(count, list(kinds).index(kind)),
            )
        )
    if "color" in style and not types:
        raise no_such_field(style["color"], [kinds[kind] for kind in style.get("kinds", kinds)])
    starts, ends, diameters, colors, numbers = map(np.concatenate, zip(*parts))

    # The axes to the right, up and towards the eye are right-handed, so nothing is mirrored.
    depths = ends[:, away] * (-1 if (up - right) % 3 == 1 else 1)
    rows = np.argsort(-depths, kind="stable")
    rows = rows[np.abs(ends[rows, away] - middle_of(frame.size, style)) <= style.get("cut", np.inf) / 2]
    unit, names = labels_of_field(
        frame, {kind: kinds[kind] for kind in style.get("kinds", kinds)}, style.get("color", "")
    )
    return Shapes(
        frame=Frame(frame.step, frame.size, {}, note=frame.note, labels=frame.labels),
        starts=starts.take(rows, axis=0)[:, [right, up]],
        ends=ends.take(rows, axis=0)[:, [right, up]],
        depths=depths[rows],
        diameters=diameters[rows],
        kinds=pd.Categorical.from_codes(numbers[rows], list(kinds)),
        values=colors[rows],
        is_whole=set(types) <= set("biu"),
        unit=unit,
        names=names,
        grid=slice_of_grid(frame, style),
    )


def outlines_of(starts: Floats, ends: Floats, radii: Floats, corners: int) -> Floats:
    """Polygons: half a circle round each end."""
    along = ends - starts
    heading = np.arctan2(along[:, 1], along[:, 0])[:, None]
    angles = heading + np.linspace(-np.pi / 2, np.pi / 2, corners // 2)
    half = radii[:, None, None] * np.stack([np.cos(angles), np.sin(angles)], axis=2)
    return np.concatenate([ends[:, None] + half, starts[:, None] - half], axis=1)
