"""States as NumPy arrays, to and from the HDF5 files of `halo export` and `halo run --import`."""

from __future__ import annotations

import contextlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from halosim.errors import BadInput
from halosim.labelled import by_labels, columns_in, other_labels_in
from halosim.tables import is_text, numbers_of_ids

MASKED: Any = np.ma  # which some versions of NumPy leave untyped

#: Agents of one kind: "id", "position" and the model's fields, each with a row for every agent.
#: A vector is a row of three, and an id is a row of two 64-bit numbers, the higher first.
Agents = dict[str, NDArray[Any]]


@dataclass(frozen=True)
class FirstState:
    """Takes the place of a model's `populate`.

    `agents` has a DataFrame or arrays for each kind, as a Run gives them. Only positions are needed. Fields
    that are left out get the model's defaults, and agents without ids are numbered from 1, in the order
    given. An id may be one number, and a flat axis needs no column. `grids` has arrays indexed [x, y, z],
    or DataArrays with those dimensions in any order and case; grids that are left out start as the model
    says. A value that is masked, None or pandas's NA is left out, like an empty cell of a CSV file, and so
    is a voxel that is NaN.
    Beside an id in full, a floating-point number that is left out may be a lost NaN, and is refused.
    Of a DataFrame's index, levels called id, x, y, z or as a field, in any case, are read.
    """

    agents: Mapping[str, pd.DataFrame | Mapping[str, ArrayLike]]
    grids: Mapping[str, ArrayLike] = field(default_factory=dict)


def array_of(values: Any, name: str) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """The values, and which of them are left out. NaN among floating-point numbers is a value."""
    if isinstance(getattr(values, "dtype", None), pd.SparseDtype):
        values = np.asarray(values)
    if pd.api.types.is_extension_array_dtype(values) and not pd.isna(values).any():
        values = np.asarray(values, getattr(values.dtype, "numpy_dtype", None))
    elif pd.api.types.is_extension_array_dtype(values):
        values = np.where(pd.isna(values), np.array(None), values.astype(object))
    try:
        array = MASKED.asarray(
            values if isinstance(values, (np.ndarray, list, tuple)) else np.asarray(values)
        )
    except ValueError as error:
        raise BadInput(f"the rows of {name} must all have the same length") from error
    if isinstance(values, (list, tuple)) and array.dtype.kind == "f" and (abs(array) >= 2**53).any():
        array = MASKED.asarray(values, dtype=object)  # NumPy has rounded any whole numbers among them
    if array.dtype.kind not in "biufOUS":
        raise BadInput(f"{name} must hold numbers, not {array.dtype}")
    data, gaps = MASKED.getdata(array), MASKED.getmaskarray(array)
    if data.dtype.kind != "O":
        return data, gaps
    missing = np.array(pd.isna(data))
    marked = missing.copy()  # pandas also marks gaps among objects with NaN, but not beside None or NA.
    marked[missing] = [not isinstance(value, (float, np.floating)) for value in data[missing]]
    has_nan_as_value = marked.any() and not any(isinstance(value, (str, bytes)) for value in data.flat)
    return data, gaps | (marked if has_nan_as_value else missing)


def column_of(values: Any, name: str) -> NDArray[Any]:
    """Numbers, or else the text that a CSV file would have."""
    data, gaps = array_of(values, name)
    may_mean_gaps = data.dtype.kind == "O" or pd.api.types.is_extension_array_dtype(values)
    doubts = pd.isna(data) if may_mean_gaps else gaps
    if data.dtype.kind in "biuf" and not gaps.any() and not doubts.any():
        return data.astype(np.uint8) if data.dtype.kind == "b" else data
    try:
        text = data.astype(float) if data.dtype.kind == "f" else data
        text = np.char.encode(text.astype(str), "utf-8") if is_text(text) else text.astype("S")
    except ValueError as error:  # such as a list
        raise BadInput(f"{name} must hold numbers or ids: {error}") from error
    # The command reads that as NaN in a floating-point field, and as a gap in any other.
    return np.where(gaps, b"", np.where(doubts, b"nan(gap)", text))


def voxels_of(grid: Any, name: str) -> NDArray[Any]:
    """As a file has them: indexed [z, y, x], and NaN where they are left out."""
    data, gaps = array_of(by_labels(grid, name), name)
    try:
        return np.asarray(np.where(gaps, np.nan, data), dtype=float).T
    except (TypeError, ValueError) as error:
        raise BadInput(f"{name} must hold numbers: {error}") from error


def escaped(name: str) -> str:
    """A name as that of a dataset."""
    return "%2E" if name == "." else name.replace("%2", "%252").replace("/", "%2F")


def unescaped(name: str) -> str:
    return "." if name == "%2E" else name.replace("%2F", "/").replace("%252", "%2")


def write_first_state(state: FirstState, path: Path) -> None:
    """Only the command knows the rules for names, shapes and values. Equal arrays give equal files."""
    with h5py.File(path, "w", locking=False) as file:
        kinds = file.create_group("agents")
        for place, (kind, fields) in enumerate(state.agents.items()):
            group = kinds.create_group(kind)
            group.attrs["place"] = np.int64(place)
            for name, values in columns_in(fields, kind):
                if not name or escaped(name) in group:
                    raise BadInput(f"each of {kind}'s columns needs a name of its own, not {name!r}")
                group.create_dataset(
                    escaped(name), data=column_of(values, f"{kind}'s {name!r}"), track_times=False
                )
            for name, values in other_labels_in(fields, kind, map(unescaped, group)).items():
                with contextlib.suppress(BadInput):  # such as dates, which no field can hold
                    group.create_dataset(escaped(name), data=column_of(values, name), track_times=False)
                    group.attrs[f"is_label {escaped(name)}"] = np.int64(1)
        for name, values in state.grids.items():
            file.create_dataset(
                f"grids/{escaped(name)}", data=voxels_of(values, f"grid {name!r}"), track_times=False
            )


def only_name(names: list[str], name: str | None, what: str) -> str:
    if name is None and len(names) == 1:
        return names[0]
    if name is not None and escaped(name) in names:
        return escaped(name)
    problem = f"say which {what}" if name is None else f"there is no {what} {name!r}"
    raise BadInput(f"{problem}; the model has {', '.join(names) or 'none'}")


def names_in(kind: h5py.Group, attribute: str) -> list[str]:
    text = kind.attrs[attribute]
    return str(text.decode() if isinstance(text, bytes) else text).split()


def read_rows(kind: h5py.Group) -> Agents:
    return {name: kind[name][:] for name in names_in(kind, "fields")}


def id_keys(ids: NDArray[np.uint64]) -> NDArray[np.bytes_]:
    """One value for each id, which sorts as the id does."""
    return np.ascontiguousarray(ids, dtype=">u8").view("S16")[..., 0]


def order_of_ids(ids: NDArray[np.uint64]) -> NDArray[np.intp]:
    """One half nearly always decides it, and numbers sort several times as fast as id_keys."""
    high, low = ids.T
    if not high.any():
        return np.argsort(low)
    order = np.argsort(high)
    return order if np.diff(high[order]).all() else np.argsort(id_keys(ids))


def sorted_by_id(agents: Agents) -> Agents:
    order = order_of_ids(agents["id"])
    return {name: values.take(order, axis=0) for name, values in agents.items()}


def holds_text(ids: NDArray[Any]) -> bool:
    return is_text(ids) and (ids.size == 0 or any(isinstance(one, str) for one in ids.flat))


def halves_of(ids: NDArray[Any], are_plain: bool) -> NDArray[Any]:
    """Two numbers for each id. A plain number that is missing gets a high half that no plain id has."""
    if holds_text(ids):
        return numbers_of_ids(ids)
    if not are_plain:
        return ids
    gaps = np.asarray(pd.isna(ids))
    numbers = np.where(gaps, np.uint8(0), ids)
    gaps = gaps | (numbers < 0)
    return np.stack([gaps.astype(np.uint64), np.abs(numbers).astype(np.uint64)], axis=-1)


def rows_of(ids: ArrayLike, agents: Agents | pd.DataFrame) -> NDArray[np.intp]:
    """Follows links: the row of `agents` that has each of `ids`, or -1 where there is none.

    parents = halosim.rows_of(segments["parent"], segments)
    """
    given, own = np.asarray(ids), np.asarray(agents["id"])
    are_plain = own.ndim == 1 and not holds_text(own)  # one number each, as a FirstState may have them
    numbers = [halves_of(given, are_plain), halves_of(own, are_plain)]
    if any(each.shape[-1:] != (2,) or each.dtype.kind not in "iu" for each in numbers):
        raise BadInput("ids must be a field of type halo::Id")
    wanted, present = (each.astype(np.uint64, copy=False).reshape(-1, 2) for each in numbers)
    rows = np.full(len(wanted), -1, np.intp)
    if len(present) != 0:
        order = order_of_ids(present)
        keys: NDArray[Any] = present[order, 0]
        sought: NDArray[Any] = wanted[:, 0]
        if not np.diff(keys).all():
            keys, sought = id_keys(present)[order], id_keys(wanted)
        turns = np.argsort(sought)  # In order, the searches stay in the cache.
        rows[turns] = order[np.searchsorted(keys, sought[turns]) % len(present)]
        rows[(present[rows, 0] != wanted[:, 0]) | (present[rows, 1] != wanted[:, 1])] = -1
    return rows.reshape(numbers[0].shape[:-1])
