#!/usr/bin/env python3
"""Draws a slice of the cortex, seen from the side, with one colour for each layer.

halo export runs/cortex --format csv --fields diameter,stage,layer,parent,neuron --out tissue.csv
models/cortex/draw.py tissue.csv cortex.png
"""

import argparse
from pathlib import Path

import numpy as np
import pandas as pd
from matplotlib.collections import EllipseCollection, LineCollection
from matplotlib.colors import to_rgb
from matplotlib.figure import Figure

FIELDS = ("diameter", "stage", "layer", "parent", "neuron")
BACKGROUND = "#0b0d17"
INK = "#c9cede"
LAYER_COLOURS = np.array(
    [to_rgb(c) for c in ("#8f7bff", "#3fa7ff", "#2fe0b5", "#c8ea4a", "#ffb13d", "#ff5f7e")]
)
LAYER_NAMES = ("VI b", "VI a", "V", "IV", "III", "II")
PROGENITOR_COLOUR = to_rgb("#9aa3b8")
MIGRATING, SETTLED = 2, 3
THICKNESS = 320
LONGEST_LINK = 7.5
INCHES_WIDE = 14


def read(table: Path) -> tuple[pd.DataFrame, ...]:
    """The cell bodies, the segments and the signals."""
    columns = ["kind", "x", "y", "z", *FIELDS, "id"]
    ids = dict.fromkeys(("id", "parent", "neuron"), str)
    agents = pd.read_csv(table, usecols=columns, dtype=ids, index_col="id")
    somata, segments, signals = (agents[agents.kind == kind] for kind in ("Soma", "Segment", "Signal"))
    return somata.astype({"layer": int}), segments.drop(columns="layer"), signals


def shade(colours: np.ndarray, nearness: np.ndarray) -> np.ndarray:
    """Fades what lies at the back of the slice into the background."""
    weight = (0.22 + 0.78 * nearness**2)[:, None]
    return weight * colours + (1 - weight) * np.array(to_rgb(BACKGROUND))


def draw_neurites(axes, segments: pd.DataFrame, somata: pd.DataFrame, points_per_um: float) -> None:
    """Draws the whole tree of each of `somata`, the nearest last."""
    segments = segments.join(somata[["layer", "nearness"]], on="neuron", how="inner").sort_values("nearness")
    far = segments[["x", "z"]].to_numpy()
    near = pd.concat([segments[["x", "z"]], somata[["x", "z"]]]).loc[segments.parent].to_numpy()
    wraps = np.abs(far - near)[:, 0] > LONGEST_LINK
    near[wraps] = far[wraps]
    colours = shade(LAYER_COLOURS[segments.layer], segments.nearness.to_numpy())
    widths = 0.8 * points_per_um * segments.diameter
    axes.add_collection(LineCollection(np.stack([near, far], 1), colors=colours, lw=widths, capstyle="round"))


def draw_somata(axes, somata: pd.DataFrame) -> None:
    somata = somata.sort_values("nearness")
    is_neuron = (somata.stage >= MIGRATING).to_numpy()[:, None]
    colours = shade(
        np.where(is_neuron, LAYER_COLOURS[somata.layer], PROGENITOR_COLOUR), somata.nearness.to_numpy()
    )
    size = somata.diameter
    discs = EllipseCollection(
        size, size, 0, units="xy", offsets=somata[["x", "z"]], offset_transform=axes.transData
    )
    discs.set(facecolor=colours, edgecolor=BACKGROUND, linewidth=0.4, zorder=3)
    axes.add_collection(discs)


def annotate(axes, somata: pd.DataFrame, width: float) -> None:
    settled = somata[somata.stage == SETTLED]
    for layer, height in settled.groupby("layer").z.median().items():
        axes.text(width * 1.01, height, LAYER_NAMES[layer], color=LAYER_COLOURS[layer], va="center", size=13)
    axes.plot([0, 50], [-12, -12], color=INK, lw=2)
    axes.text(54, -12, "50 µm", color=INK, va="center", size=11)


def draw(table: Path, picture: Path, depth: float) -> None:
    somata, segments, signals = read(table)
    width = max(somata.x.max(), THICKNESS / 4)
    front = max(somata.y.max() - depth, 0) / 2
    somata = somata[somata.y.between(front, front + depth)].assign(
        nearness=lambda s: 1 - (s.y - front) / depth
    )
    signals = signals[signals.y.between(front, front + depth / 3)]

    left, right, bottom, top = -8, 1.05 * width + 12, -24, THICKNESS + 6
    inches_per_um = INCHES_WIDE / max(right - left, top - bottom)
    figure = Figure(((right - left) * inches_per_um, (top - bottom) * inches_per_um), facecolor=BACKGROUND)
    axes = figure.add_axes((0, 0, 1, 1), xlim=(left, right), ylim=(bottom, top))
    axes.set_axis_off()
    draw_neurites(axes, segments, somata, 72 * inches_per_um)
    axes.scatter(signals.x, signals.z, s=0.8, color="white", alpha=0.55, linewidths=0, zorder=2)
    draw_somata(axes, somata)
    annotate(axes, somata, width)
    figure.savefig(picture, dpi=130)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("table", type=Path, help="what `halo export --format csv` wrote")
    parser.add_argument("picture", type=Path, help="the file to write, such as cortex.png")
    parser.add_argument("--depth", type=float, default=30, help="of the slice, in micrometres")
    arguments = parser.parse_args()
    draw(arguments.table, arguments.picture, arguments.depth)
