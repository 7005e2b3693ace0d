"""A tree of cuts over a periodic unit square of even density, laid out as first_layout.cpp does."""

from dataclasses import dataclass
from math import log
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]


@dataclass
class Branch:
    """Holds the nodes from `first` up to `end`."""

    first: int
    end: int
    axis: int = 0
    halves: "tuple[Branch, Branch] | None" = None

    @property
    def nodes(self) -> slice:
        return slice(self.first, self.end)

    def path_to(self, node: int) -> "list[Branch]":
        """The branches above a node, the smallest first."""
        return [*self.halves[int(node >= self.halves[1].first)].path_to(node), self] if self.halves else []


def first_tree(nodes: int) -> Branch:
    def halve(edges: list[int], axis: int) -> Branch:
        if len(edges) == 2:
            return Branch(edges[0], edges[1]) if axis else halve(list(range(edges[0], edges[1] + 1)), 1)
        middle = (len(edges) - 1) // 2
        halves = halve(edges[: middle + 1], axis), halve(edges[middle:], axis)
        return Branch(edges[0], edges[-1], axis, halves)

    slabs = round(nodes**0.5)
    return halve([slab * nodes // slabs for slab in range(slabs + 1)], 0)


def shifted(top: Branch, boxes: Array, weights: Array, tolerance: float = 0) -> Array:
    """Shares out one branch by weight, as Shifter does. A box is low x, low y, high x, high y."""
    old, new, sums = boxes.tolist(), boxes.copy(), [0.0, *np.cumsum(weights).tolist()]
    whole = [*old[top.first][:2], *old[top.end - 1][2:]]
    for_weight = (whole[2] - whole[0]) * (whole[3] - whole[1]) / (sums[top.end] - sums[top.first])

    def shift(branch: Branch, box: list[float]) -> None:
        if not branch.halves:
            new[branch.first] = box
            return
        axis, low, high = branch.axis, box[branch.axis], box[branch.axis + 2]
        breadth = box[3 - axis] - box[1 - axis]
        weight = [sums[half.end] - sums[half.first] for half in branch.halves]
        depth = [1 - log(half.end - half.first) / log(top.end - top.first) for half in branch.halves]
        most = [w * for_weight * (1 + d * tolerance) / breadth for w, d in zip(weight, depth, strict=True)]
        wanted = low + (high - low) * weight[0] / sum(weight)
        cut = min(
            max(old[branch.halves[1].first][axis], min(wanted, high - most[1])), max(wanted, low + most[0])
        )
        lower, upper = list(box), list(box)
        lower[axis + 2] = upper[axis] = cut if low < cut < high else wanted
        shift(branch.halves[0], lower)
        shift(branch.halves[1], upper)

    shift(top, whole)
    return new


def boxes_for(tree: Branch, weights: Array) -> Array:
    return shifted(tree, np.tile([0.0, 0.0, 1.0, 1.0], (tree.end, 1)), weights)


def shares_of(boxes: Array) -> Array:
    return np.asarray((boxes[:, 2:] - boxes[:, :2]).prod(1) * len(boxes))


def rims_of(boxes: Array) -> Array:
    """Each box's perimeter, over that of a square share."""
    return np.asarray((boxes[:, 2:] - boxes[:, :2]).sum(1) * len(boxes) ** 0.5 / 2)


def carried(old: Array, new: Array) -> tuple[Array, Array]:
    """The shares that each node sends, and receives."""
    sides = np.minimum(old[:, 2:], new[:, 2:]) - np.maximum(old[:, :2], new[:, :2])
    kept = sides.clip(0).prod(1) * len(old)
    return shares_of(old) - kept, shares_of(new) - kept


def touching(boxes: Array) -> Array:
    near = np.ones((len(boxes), len(boxes)), bool)
    for low, high in (boxes.T[::2], boxes.T[1::2]):
        apart = np.abs((low + high)[:, None] - (low + high)) / 2
        near &= np.minimum(apart, 1 - apart) <= ((high - low)[:, None] + (high - low)) / 2 + 1e-9
    return near
