"""Neurons from SWC files, as agents of the neurite library."""

from __future__ import annotations

import csv
import math
from collections import defaultdict
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from halosim.arrays import Agents
from halosim.errors import BadInput
from halosim.options import PathLike

COLUMNS = ["id", "type", "x", "y", "z", "radius", "parent"]
SOMA = 1  # SWC's type
MOST_NEURITES = 8
Row = dict[str, Any]


def points_in(path: PathLike) -> list[Row]:
    try:
        lines = pd.read_csv(
            path, sep="\x1f", header=None, dtype=str, quoting=csv.QUOTE_NONE, encoding_errors="replace"
        )[0]
        rows = [words for line in lines if (words := str(line).partition("#")[0].split())]
        table = pd.DataFrame([list(map(float, words[: len(COLUMNS)])) for words in rows])
    except (OSError, ValueError) as error:
        raise BadInput(f"{path} cannot be read as SWC: {error}") from None
    if table.shape[1] < len(COLUMNS) or not np.isfinite(table.iloc[:, : len(COLUMNS)]).all(axis=None):
        raise BadInput(f"each line of {path} must have the numbers {', '.join(COLUMNS)}")
    return [dict(zip(COLUMNS, row), position=row[2:5]) for row in table.to_numpy()]


def root_at_somata(points: list[Row], path: PathLike) -> None:
    """Turns round the links between a cell body and a root of another type."""
    by_id = {point["id"]: point for point in points}
    somata = [point for point in points if point["type"] == SOMA]
    seen = set()
    for soma in somata:
        way = [soma]
        while way[-1]["id"] not in seen and way[-1]["parent"] in by_id:
            seen.add(way[-1]["id"])
            way.append(by_id[way[-1]["parent"]])
        if way[-1]["parent"] == -1 and way[-1]["type"] != SOMA:
            for point, parent in zip(way, [-1, *(point["id"] for point in way)]):
                point["parent"] = parent
    for point in points if somata else ():
        if point["parent"] == -1 and point["type"] != SOMA:
            raise BadInput(
                f"in {path}, the tree from point {point['id']:.0f} joins no cell body; give it a parent"
            )


class Forest:
    """Rows of both kinds. Their ids count from 1."""

    def __init__(self, longest_segment: float) -> None:
        self.somata: list[Row] = []
        self.segments: list[Row] = []
        self._longest = longest_segment

    def _next_id(self) -> int:
        return len(self.somata) + len(self.segments) + 1

    def add_file(self, path: PathLike, shift: NDArray[np.float64]) -> None:
        points = points_in(path)
        children: dict[float, list[Row]] = defaultdict(list)
        if len({point["id"] for point in points}) != len(points):
            raise BadInput(f"{path} has two points with one id")
        root_at_somata(points, path)
        for point in points:
            point["position"] = point["position"] + shift
            children[point["parent"]].append(point)
        for root in children.pop(-1, []):
            self._add_neuron(root, children, path)
        if children:
            raise BadInput(
                f"in {path}, point {min(children):.0f} is missing, or leads to no root with parent -1"
            )

    def _add_neuron(self, root: Row, children: dict[float, list[Row]], path: PathLike) -> None:
        """Takes its points out of `children`."""
        body, firsts = [root], list[Row]()
        for point in body:
            for child in children.pop(point["id"], []):
                (body if child["type"] == SOMA else firsts).append(child)
        if len(firsts) > MOST_NEURITES:
            raise BadInput(f"a cell in {path} has {len(firsts)} neurites, and at most {MOST_NEURITES} fit")
        places = np.array([point["position"] for point in body])
        centre = places.mean(axis=0)
        radius = max(np.linalg.norm(places - centre, axis=1).mean(), *(point["radius"] for point in body))
        soma = {"id": self._next_id(), "position": centre, "diameter": 2 * radius, "children": []}
        self.somata.append(soma)
        waiting = [(soma, point, 0) for point in firsts]
        while waiting:
            parent, point, order = waiting.pop()
            if point["type"] == SOMA:
                raise BadInput(
                    f"in {path}, point {point['id']:.0f} is of type 1, but apart from its cell body"
                )
            pieces = max(math.ceil(math.dist(parent["position"], point["position"]) / self._longest), 1)
            for position in np.linspace(parent["position"], point["position"], pieces + 1)[1:]:
                parent = self._add_segment(soma, parent, point, position, order)
            following = children.pop(point["id"], [])
            order += len(following) > 1
            while following:
                waiting.append((parent, following.pop(), order))
                if len(following) > 1:  # A segment has two daughters at most.
                    parent = self._add_segment(soma, parent, point, parent["position"], order)

    def _add_segment(
        self, soma: Row, parent: Row, point: Row, position: NDArray[np.float64], order: int
    ) -> Row:
        length = math.dist(position, parent["position"])
        segment = {"id": self._next_id(), "position": position, "neuron": soma["id"], "parent": parent["id"]}
        segment |= {
            "shaft": position - parent["position"],
            "length": length,
            "path": parent.get("path", 0) + length,
        }
        segment |= {
            "diameter": 2 * point["radius"],
            "type": int(point["type"]),
            "order": order,
            "children": [],
        }
        parent["children"].append(segment)
        self.segments.append(segment)
        return segment


def arrays_of(rows: list[Row], part: str, links: str, most_links: int) -> Agents:
    for row in rows:
        ids = [child["id"] for child in row.pop("children")]
        row[links] = ids + [0] * (most_links - len(ids))
    if not rows:
        return {"position": np.empty((0, 3))}
    return {
        name if name in ("id", "position") else f"{part}.{name}": np.array([row[name] for row in rows])
        for name in rows[0]
    }


def read_swc(
    *paths: PathLike, shift: ArrayLike = (0, 0, 0), longest_segment: float = 2
) -> tuple[Agents, Agents]:
    """The cell bodies and the segments, for a FirstState of kinds with the fields `soma` and `segment`.

    The points of type 1 in a tree become one ball, or its root does if the file has none.
    No tip is a growth cone.
    shift: is added to the positions; one vector for all files, or one for each.
    longest_segment: longer ones are cut into equal parts, since a link must be within the world's radius.
    """
    try:
        shifts = np.broadcast_to(np.asarray(shift, float), (len(paths), 3))
    except ValueError:
        raise BadInput("shift must be (x, y, z), or a list with that for each file") from None
    if not longest_segment > 0:
        raise BadInput("longest_segment must be above 0")
    forest = Forest(longest_segment)
    for path, offset in zip(paths, shifts):
        forest.add_file(path, offset)
    for segment in reversed(forest.segments):
        segment |= {"tips": sum(child["tips"] for child in segment["children"]) or 1, "is_cone": False}
    somata = arrays_of(forest.somata, "soma", "neurites", MOST_NEURITES)
    return somata, arrays_of(forest.segments, "segment", "daughters", 2)
