"""Draws capsules into an array of pixels. Films use this, since Matplotlib makes a Python object of each."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from halosim.shapes import Floats

THINNEST = 0.6  # a radius, in pixels, that leaves hardly any gaps
PIXELS_AT_ONCE = 1 << 22  # of the capsules' boxes


def rasterise(
    shape: tuple[int, int], starts: Floats, ends: Floats, radii: Floats, rims: Floats
) -> NDArray[Any]:
    """For each pixel: 2 * (the last capsule that covers it + 1), and 1 more on its rim; or else 0.

    shape: the rows and the columns.
    starts, ends: a column and a row for each capsule. All lengths are in pixels.
    """
    radii = np.maximum(radii, THINNEST)
    limits = np.array(shape[::-1])
    low = np.clip(np.ceil(np.minimum(starts, ends) - radii[:, None] - 0.5), 0, limits).astype(np.intp)
    high = np.clip(np.floor(np.maximum(starts, ends) + radii[:, None] + 0.5), 0, limits).astype(np.intp)
    wide, tall = (high - low).T
    dx, dy = (ends - starts).T
    dy = np.where(np.abs(dy) < 1e-9, 1e-9, dy)
    lean = np.sign(dy) * dx / np.sqrt(dx * dx + dy * dy)
    numbers: NDArray[Any] = np.array(
        [*(starts - 0.5).T, dx, dy, lean, radii, np.abs(radii - rims)], np.float32
    )

    # Each row of a capsule is one span of pixels. Few and long calls of NumPy let threads work side by side.
    pixels = np.zeros(shape[0] * shape[1], np.int32)
    turns = np.flatnonzero(np.diff(np.cumsum(wide * tall) // PIXELS_AT_ONCE)) + 1
    for some in np.split(np.arange(len(radii)), turns):
        capsule, row = np.repeat(some, tall[some]), ranges(low[some, 1], tall[some])
        x, y, *axis, outer, inner = numbers.take(capsule, axis=1)
        y = row.astype(np.float32) - y
        first, end = span_of(x, y, axis, outer, shape[1])
        core_first, core_end = (np.clip(side, first, end) for side in span_of(x, y, axis, inner, shape[1]))
        face = (2 * capsule + 2).astype(np.int32)
        values = np.column_stack([face + 1, face, face + 1])
        counts = np.column_stack([core_first - first, core_end - core_first, end - core_end])
        # Of several values for one place NumPy assigns the last.
        pixels[ranges(row * shape[1] + first, end - first)] = np.repeat(values.ravel(), counts.ravel())
    return pixels.reshape(shape)


def ranges(firsts: NDArray[Any], counts: NDArray[Any]) -> NDArray[Any]:
    """All the ranges with those first numbers and lengths, one after another."""
    numbers = np.repeat(firsts + counts - np.cumsum(counts), counts)
    numbers += np.arange(len(numbers))
    return numbers


def span_of(
    x: Floats, y: Floats, axis: Sequence[Floats], radii: Floats, columns: int
) -> tuple[NDArray[Any], NDArray[Any]]:
    """The first column that each capsule covers in a row, and the one after its last.

    x: the column of its start. y: how far the row is from there.
    axis: from its start to its end, and the sine of the angle between that and a column.
    """
    dx, dy, lean = axis
    edges = []
    for side in (-1, 1):
        share = np.clip((y + side * radii * lean) / dy, 0, 1)  # of the axis: the disc there reaches farthest
        squares = radii**2 - (y - share * dy) ** 2
        edges.append(x + share * dx + side * np.sqrt(np.maximum(squares, 0)))
    first = np.clip(np.ceil(edges[0]), 0, columns)
    end = np.where(squares < 0, first, np.clip(np.floor(edges[1]) + 1, first, columns))
    return first.astype(np.int32), end.astype(np.int32)
