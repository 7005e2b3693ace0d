"""Draws capsules into an array of pixels. Films use this, since Matplotlib makes a Python object of each."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from halosim.shapes import Floats

THINNEST = 0.6  # a radius, in pixels, that leaves hardly any gaps
PIXELS_AT_ONCE = 1 << 18


def rasterise(
    shape: tuple[int, int], starts: Floats, ends: Floats, radii: Floats, rims: Floats
) -> NDArray[Any]:
    """For each pixel: 2 * (the last capsule that covers it + 1), and 1 more on its rim; or else 0.

    shape: the rows and the columns.
    starts, ends: a column and a row for each capsule. All lengths are in pixels.
    """
    radii = np.maximum(radii, THINNEST)
    limits = np.array(shape[::-1])
    low = np.clip(np.ceil(np.minimum(starts, ends) - radii[:, None] - 0.5), 0, limits).astype(np.int32)
    high = np.clip(np.floor(np.maximum(starts, ends) + radii[:, None] + 0.5), 0, limits).astype(np.int32)
    # Capsules whose boxes have about the same sides are tested together.
    sides = np.maximum(high - low, 1)
    grain = 1 << np.maximum(np.log2(sides).astype(int) - 1, 0)
    sides = np.minimum(-(-sides // grain) * grain, limits)
    low = np.minimum(low, limits - sides)
    keys = sides[:, 0] * (limits[1] + 1) + sides[:, 1]
    order = np.argsort(keys, kind="stable")
    along = ends - starts
    inverse = 1 / np.maximum((along**2).sum(axis=1), 1e-12)
    numbers: NDArray[Any] = np.array(
        [*(starts - low - 0.5).T, *along.T, inverse, radii**2, (radii - rims) ** 2], np.float32
    )

    corners = low[:, 1] * shape[1] + low[:, 0]
    pixels = np.zeros(shape[0] * shape[1], np.int32)
    for alike in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1) if len(order) else ():
        wide, tall = sides[alike[0]]
        rows, columns = np.divmod(np.arange(wide * tall), wide)
        for some in np.array_split(alike, min(len(alike), 1 + len(alike) * wide * tall // PIXELS_AT_ONCE)):
            x, y, dx, dy, scale, outer, inner = numbers.take(some, axis=1)
            # Indexed [row, column, capsule], so that NumPy's innermost loops are long.
            x, y = (
                np.arange(wide, dtype=np.float32)[:, None] - x,
                np.arange(tall, dtype=np.float32)[:, None, None] - y,
            )
            share = x * (dx * scale) + y * (dy * scale)
            np.minimum(np.maximum(share, 0, out=share), 1, out=share)
            squares = ((x - share * dx) ** 2 + (y - share * dy) ** 2).reshape(wide * tall, -1)
            capsule, pixel = np.nonzero(np.ascontiguousarray((squares <= outer).T))
            places = corners.take(some).take(capsule) + (rows * shape[1] + columns).take(pixel)
            values = (2 * some + 2).astype(np.int32).take(capsule)
            values += (squares > inner).take(pixel * len(some) + capsule)
            # Of several values for one place NumPy assigns the last, which is the greatest.
            pixels[places] = np.maximum(pixels.take(places), values)
    return pixels.reshape(shape)
