"""States as NumPy arrays, to and from the HDF5 files of `halo export` and `halo run --import`."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from halosim.errors import BadInput
from halosim.tables import AXES, arrays_of, is_text, numbers_of_ids

#: Agents of one kind: "id", "position" and the model's fields, each with a row for every agent.
#: A vector is a row of three, and an id is a row of two 64-bit numbers, the higher first.
Agents = dict[str, NDArray[Any]]


@dataclass(frozen=True)
class FirstState:
    """Takes the place of a model's `populate`.

    `agents` has a DataFrame or arrays for each kind, as a Run gives them. Only positions are needed. Fields
    that are left out get the model's defaults, and agents without ids are numbered from 1. An id may be one
    number, and an axis for which a DataFrame has no column is 0. `grids` has arrays indexed [x, y, z], or
    DataArrays with those dimensions in any order; grids that are left out start as the model says.
    Of a DataFrame's index, only levels called id, x, y or z are read.
    """

    agents: Mapping[str, pd.DataFrame | Mapping[str, ArrayLike]]
    grids: Mapping[str, ArrayLike] = field(default_factory=dict)


def numbers_of(values: ArrayLike, name: str) -> NDArray[Any]:
    try:
        array = np.asarray(values)
    except ValueError as error:
        raise BadInput(f"the rows of {name} must all have the same length") from error
    if array.dtype.kind not in "biuf":
        raise BadInput(f"{name} must hold numbers, not {array.dtype}; give an enum as its number")
    return array.astype(np.uint8) if array.dtype.kind == "b" else array


def by_labels(grid: ArrayLike) -> Any:
    """Arithmetic with xarray changes the order of dimensions, and only the labels tell."""
    if not isinstance(grid, xr.DataArray) or set(grid.dims) != set(AXES):
        return grid
    return grid.transpose(*AXES).sortby([axis for axis in AXES if axis in grid.coords])


def escaped(name: str) -> str:
    """A grid's name as that of a dataset."""
    return "%2E" if name == "." else name.replace("%2", "%252").replace("/", "%2F")


def write_first_state(state: FirstState, path: Path) -> None:
    """The command checks names, shapes and values against the model. Equal arrays give equal files."""
    with h5py.File(path, "w") as file:
        kinds = file.create_group("agents")
        for kind, fields in state.agents.items():
            if not hasattr(fields, "items"):
                raise BadInput("agents must have arrays for each kind, such as {'Cell': {'position': array}}")
            if isinstance(fields, pd.DataFrame):
                fields = arrays_of(fields)
            group = kinds.create_group(kind)
            for name, values in fields.items():
                group.create_dataset(name, data=numbers_of(values, f"{kind}'s {name!r}"), track_times=False)
        for name, values in state.grids.items():
            file.create_dataset(
                f"grids/{escaped(name)}",
                data=numbers_of(by_labels(values), f"grid {name!r}").T,
                track_times=False,
            )


def only_or_named(group: h5py.Group, name: str | None, what: str) -> h5py.Group | h5py.Dataset:
    names = list(group)
    if name is None and len(names) == 1:
        return group[names[0]]
    if name is not None and escaped(name) in names:
        return group[escaped(name)]
    problem = f"say which {what}" if name is None else f"there is no {what} {name!r}"
    raise BadInput(f"{problem}; the model has {', '.join(names) or 'none'}")


def names_in(kind: h5py.Group, attribute: str) -> list[str]:
    text = kind.attrs[attribute]
    return str(text.decode() if isinstance(text, bytes) else text).split()


def read_rows(kind: h5py.Group, rows: slice) -> Agents:
    return {name: kind[name][rows] for name in names_in(kind, "fields")}


def id_keys(ids: NDArray[np.uint64]) -> NDArray[np.bytes_]:
    """One value for each id, which sorts as the id does."""
    return np.ascontiguousarray(ids, dtype=">u8").view("S16")[..., 0]


def sorted_by_id(agents: Agents) -> Agents:
    order = np.argsort(id_keys(agents["id"]))
    return {name: values[order] for name, values in agents.items()}


def rows_of(ids: ArrayLike, agents: Agents | pd.DataFrame) -> NDArray[np.intp]:
    """Follows links: the row of `agents` that has each of `ids`, or -1 where there is none.

    parents = halosim.rows_of(segments["parent"], segments)
    """
    arrays = [np.asarray(ids), np.asarray(agents["id"])]
    numbers = [numbers_of_ids(each) if is_text(each) else each for each in arrays]
    if numbers[0].shape[-1:] != (2,):
        raise BadInput("ids must be a field of type halo::Id")
    wanted, present = map(id_keys, numbers)
    if len(present) == 0:
        return np.full(wanted.shape, -1, np.intp)
    order = np.argsort(present)
    rows = order[np.searchsorted(present, wanted, sorter=order) % len(present)]
    return np.where(present[rows] == wanted, rows, -1)
