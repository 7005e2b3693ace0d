"""Pictures of frames, drawn with Matplotlib."""

from __future__ import annotations

import os
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from typing_extensions import Unpack

from halosim.frames import Frame
from halosim.labels import with_unit
from halosim.options import PathLike
from halosim.shapes import Floats, Shapes, Style, axes_of, check_style, outlines_of, project
from halosim.tables import AXES

# Matplotlib is imported where it is used, since that takes half a second.
if TYPE_CHECKING:
    from matplotlib.axes import Axes

MOST_CATEGORIES = 10
GREY = (0.72, 0.72, 0.72)
PALEST = 0.75  # how much of the farthest agent's colour is white
INCHES = 6.5  # the longer side of the drawing


def finite_range(arrays: Iterable[Floats]) -> tuple[float, float]:
    numbers = np.concatenate([array[np.isfinite(array)] for array in arrays])
    return (float(numbers.min()), float(numbers.max())) if len(numbers) else (0.0, 1.0)


class Look(NamedTuple):
    """One row for each agent."""

    diameters: Floats
    faces: Floats  #: red, green and blue
    edges: Floats
    rims: Floats  #: the width of the edge, in points


class Painter:
    """Draws any of some frames, all with the same axes and colours."""

    def __init__(self, frames: Sequence[Shapes], style: Style) -> None:
        import matplotlib as mpl

        self.frames, self.style = frames, style
        self.size = frames[0].frame.size
        self.right, self.up, _ = axes_of(self.size, style)
        self.limits = [self._limits(0, self.size[self.right]), self._limits(1, self.size[self.up])]
        self.span = max(high - low for low, high in self.limits)
        most_agents = max(1, *(len(shapes.ends) for shapes in frames))
        self.dot = self.span * float(np.clip(0.45 / np.sqrt(most_agents), 0.002, 0.02))
        self.depths = finite_range(shapes.depths for shapes in frames)
        self.values = mpl.colors.Normalize(*finite_range(shapes.values for shapes in frames))
        self.cmap = mpl.colormaps[style.get("cmap", "viridis")]

        #: Kinds, or the few values that the field has. Empty if its values get a colour map.
        self.categories: list[Any] = []
        if "color" not in style:
            self.categories = sorted({kind for shapes in frames for kind in shapes.kinds.unique()})
        elif frames[0].is_whole and "cmap" not in style:
            values = np.unique(np.concatenate([shapes.values for shapes in frames]))
            values = values[np.isfinite(values)]
            self.categories = [int(value) for value in values] if len(values) <= MOST_CATEGORIES else []
        self.palette = np.array([mpl.colormaps["tab10"](i % 10)[:3] for i in range(len(self.categories))])

    def _limits(self, side: int, world: float) -> tuple[float, float]:
        """The agents fill the picture, unless it shows a grid."""
        if "grid" in self.style or not any(len(shapes.ends) for shapes in self.frames):
            return 0, world or 1
        low, high = finite_range(
            shapes.ends[:, side] + sign * np.nan_to_num(shapes.diameters)
            for shapes in self.frames
            for sign in (-0.5, 0.5)
        )
        margin = 0.02 * ((high - low) or max(self.size))
        return low - margin, high + margin

    def figure_size(self) -> tuple[float, float]:
        wide, high = (INCHES * (high - low) / self.span for low, high in self.limits)
        return max(wide, 2) + 2.5, max(high, 2) + 1

    def prepare(self, axes: Axes) -> None:
        """Adds what all frames share."""
        import matplotlib as mpl

        first = self.frames[0]
        right, up = (with_unit(AXES[axis], first.frame.labels.length_unit) for axis in (self.right, self.up))
        axes.set(xlim=self.limits[0], ylim=self.limits[1], xlabel=right, ylabel=up)
        axes.set_aspect("equal")
        figure, color = axes.figure, self.style.get("color")
        if self.categories and (color or len(self.categories) > 1):
            marks = [mpl.patches.Patch(color=each) for each in self.palette]
            labels = [first.names.get(category, str(category)) for category in self.categories]
            below = {"loc": "upper center", "bbox_to_anchor": (0.5, -0.08), "ncol": 5}
            beside = {"loc": "upper left", "bbox_to_anchor": (1, 1)}
            axes.legend(
                marks, labels, title=color, frameon=False, **(below if "grid" in self.style else beside)
            )
        elif color:
            figure.colorbar(
                mpl.cm.ScalarMappable(self.values, self.cmap),
                ax=axes,
                label=with_unit(color, first.unit),
                shrink=0.7,
            )
        if "grid" in self.style:
            grids = [shapes.grid for shapes in self.frames if shapes.grid is not None]
            light = mpl.colors.LinearSegmentedColormap.from_list("", ["white", "#7d8590"])
            self.backdrop = axes.imshow(
                grids[0], light, origin="lower", extent=(*self.limits[0], *self.limits[1])
            )
            self.backdrop.set_clim(*finite_range(grids))
            figure.colorbar(
                self.backdrop,
                ax=axes,
                label=with_unit(self.style["grid"], first.frame.labels.units.get(self.style["grid"])),
                shrink=0.7,
            )

    def _colors(self, shapes: Shapes) -> Floats:
        colors = np.full((len(shapes.ends), 3), GREY)
        for category, color in zip(self.categories, self.palette):
            colors[(shapes.values if "color" in self.style else shapes.kinds) == category] = color
        if not self.categories:
            known = np.isfinite(shapes.values)
            colors[known] = self.cmap(self.values(shapes.values[known]))[:, :3]
        return colors

    def _paled(self, colors: Floats, shapes: Shapes) -> Floats:
        """Not in a slice, nor with a colour map, whose colours must be read."""
        near, far = self.depths
        if "cut" in self.style or far == near or not self.categories:
            return colors
        return colors + (1 - colors) * (PALEST * (shapes.depths - near) / (far - near))[:, None]

    def look_of(self, shapes: Shapes) -> Look:
        diameters = np.where(np.isnan(shapes.diameters), self.dot, shapes.diameters)
        points = 72 * INCHES * diameters / self.span
        has_rim = (shapes.starts == shapes.ends).all(axis=1) & (points > 2)
        colors = self._colors(shapes)
        return Look(
            diameters=diameters,
            faces=self._paled(colors, shapes),
            edges=self._paled(np.where(has_rim[:, None], 0.55 * colors, colors), shapes),
            rims=np.where(has_rim, np.minimum(points / 12, 0.7), np.maximum(0.3 - points, 0)),
        )

    def draw(self, axes: Axes, shapes: Shapes) -> None:
        from matplotlib.collections import PolyCollection

        look = self.look_of(shapes)
        outlines = outlines_of(
            shapes.starts, shapes.ends, look.diameters / 2, 10 if len(look.rims) > 20000 else 30
        )
        agents = PolyCollection(
            list(outlines),
            facecolors=look.faces,
            edgecolors=look.edges,
            linewidths=look.rims,
            rasterized=True,
        )
        axes.add_collection(agents, autolim=False)
        self.label(axes, shapes)

    def label(self, axes: Axes, shapes: Shapes) -> None:
        """Shows all of a frame but its agents."""
        if shapes.grid is not None:
            self.backdrop.set_data(shapes.grid)
        labels = shapes.frame.labels
        time = "" if labels.time is None else f"{labels.time:.10g} {labels.time_unit}"
        axes.set_title(", ".join(filter(None, [f"step {shapes.frame.step}", time, shapes.frame.note])))


def picture(
    frame: Frame, out: PathLike | None = None, *, ax: Axes | None = None, **style: Unpack[Style]
) -> Axes:
    """Draws a frame in `ax` or a new figure, and saves that as `out` if it is given. See Style."""
    import matplotlib.pyplot as plt

    check_style(style)
    shapes = project(frame, style)
    painter = Painter([shapes], style)
    ax = ax or plt.figure(figsize=painter.figure_size(), layout="constrained").add_subplot()
    painter.prepare(ax)
    painter.draw(ax, shapes)
    if out is not None:
        figure: Any = ax.figure
        figure.savefig(os.fspath(out), dpi=150, bbox_inches="tight")
    return ax
