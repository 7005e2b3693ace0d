"""The labels of pandas and xarray, on the way in. Each that could change a meaning is used or refused."""

from __future__ import annotations

import re
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from halosim.errors import BadInput
from halosim.tables import AXES, gives_id_or_axis, with_index_as_columns

MOST_UNEVEN = 1.5  # Coordinates may have been rounded. A missing voxel doubles a gap.
ROW_NUMBERS = "Unnamed: 0"  # The command ignores such a column, unless links may mean its numbers.


def has_text_labels(array: xr.DataArray, dimension: Hashable) -> bool:
    return dimension in array.coords and any(
        isinstance(label, (str, bytes)) for label in array[dimension].values
    )


def with_numbers_for_text(array: xr.DataArray) -> xr.DataArray:
    """pandas reads the names of a file's columns as text, in which "10" comes before "2"."""
    for dimension in array.dims:
        if has_text_labels(array, dimension):
            numbers = pd.to_numeric(array[dimension].values.astype(str), errors="coerce")
            array = array if np.isnan(numbers).any() else array.assign_coords({dimension: numbers})
    return array


def by_labels(grid: Any, name: str) -> Any:
    """Indexed [x, y, z]. Arithmetic with xarray changes the order of dimensions, and only the labels tell."""
    if not isinstance(grid, xr.DataArray):
        return grid
    if set(grid.dims) == {f"dim_{number}" for number in range(grid.ndim)}:  # which means unnamed
        return grid
    axes = [str(dimension).lower() for dimension in grid.dims]
    if len(set(axes) & set(AXES)) != grid.ndim:
        raise BadInput(
            f"{name} has the dimensions {grid.dims}; rename them to x, y and z, or give a plain array"
        )
    grid = with_numbers_for_text(grid)
    for dimension in grid.dims:
        if has_text_labels(grid, dimension):
            raise BadInput(f"the coordinate {dimension!r} of {name} is text; give numbers, or drop it")
        places = grid[dimension].values
        gaps = np.diff(np.sort(places.astype(float))) if places.dtype.kind in "iuf" else np.empty(0)
        if len(gaps) != 0 and not gaps.max() < MOST_UNEVEN * gaps.min():
            raise BadInput(
                f"the coordinate {dimension!r} of {name} is uneven, but voxels have one size; "
                "use `reindex` or `interp`"
            )
    values = grid.sortby([dimension for dimension in grid.dims if dimension in grid.coords]).values
    axes += [axis for axis in AXES if axis not in axes]
    return values.reshape(values.shape + (1,) * (3 - grid.ndim)).transpose(*map(axes.index, AXES))


def table_if_labelled(array: xr.DataArray) -> xr.DataArray | pd.DataFrame:
    """An array whose columns have names is a table."""
    if array.ndim == 2 and not any(str(dimension).lower() in AXES for dimension in array.dims):
        for columns in reversed(array.dims):
            if has_text_labels(with_numbers_for_text(array), columns):
                return pd.DataFrame(array.transpose(..., columns).to_pandas())
    return array


def flat_table(table: pd.DataFrame, name: str) -> pd.DataFrame:
    """With the named levels of its index as columns."""
    if table.columns.nlevels != 1:
        raise BadInput(f"{name} has several levels of columns; keep one, as `droplevel(axis=1)` does")
    levels = [level for level in table.index.names if level is not None and level not in table.columns]
    table = table.reset_index(levels) if levels else table
    # The shortest digits of a float32 are those of another double.
    return table.astype({column: float for column, type in table.dtypes.items() if type.kind == "f"})


def stem_and_place(label: Hashable, field: str) -> tuple[str, tuple[int, ...]]:
    """The numbers and the axis that end a label give its place in a field. A bare number does not.

    The axis counts last, as in x.1, since an array's vectors lie one after another.
    """
    words = re.split(r"\.|_(?=[xyz]$)", str(label).lower())
    items: list[int] = []
    axes: list[int] = []
    while words and (words[-1] in AXES or (words[-1].isdecimal() and (len(words) > 1 or axes))):
        word = words.pop()
        if word in AXES:
            axes.insert(0, AXES.index(word))
        else:
            items.insert(0, int(word))
    stem, place = ".".join(words), items + axes
    is_fraction = stem != field.lower() and re.fullmatch(r".*\d\.\d+", str(label)) and len(place) == 1
    return stem, () if is_fraction else tuple(place)


def axes_of(labels: Iterable[Any]) -> list[int] | None:
    """If each label has an axis as a word, as x_um and "Position Z" have, and they differ in nothing else."""
    parts = [re.split(r"(?<![a-z])([xyz])(?![a-z])", str(label).lower()) for label in labels]
    if any(len(part) != 3 for part in parts) or len({(part[0], part[2]) for part in parts}) != 1:
        return None
    axes = [AXES.index(part[1]) for part in parts]
    return axes if len(set(axes)) > 1 else None


def with_axes_last(table: pd.DataFrame) -> pd.DataFrame:
    """For columns of which a level names the axes. Items go by their numbers, or else as they come."""
    levels = [table.columns.get_level_values(level) for level in range(table.columns.nlevels)]
    for place, level in enumerate(levels):
        if axes := axes_of(level):
            others = levels[:place] + levels[place + 1 :]
            items = [one if pd.api.types.is_numeric_dtype(one) else pd.factorize(one)[0] for one in others]
            return table.iloc[:, np.lexsort([axes, *reversed(items)])]
    return table


def in_order_of_axes(values: Any, field: str) -> Any:
    """For a vector or an array whose columns are labelled, as with x, genes.10 or corners.2.y."""
    if isinstance(values, xr.DataArray) and values.ndim == 2:
        values = table_if_labelled(values)
    if isinstance(values, xr.DataArray) and values.ndim > 2:
        for dimension, index in values.indexes.items():
            if axes := axes_of(index):
                return values.transpose(..., dimension).isel({dimension: np.argsort(axes)})
    if isinstance(values, pd.DataFrame):
        labels = [stem_and_place(label, field) for label in values.columns]
        stems, places = {stem for stem, _ in labels}, [place for _, place in labels]
        is_vector = sorted(places) == [(0,), (1,), (2,)]
        if all(places):  # pandas numbers only the repeats of a name: x, y, z, x.1
            depth = max(map(len, places), default=0)
            places = [(0,) * (depth - len(place)) + place for place in places]
        if all(places) and len(set(places)) == len(places) and (is_vector or len(stems) == 1):
            return values.iloc[:, sorted(range(len(places)), key=places.__getitem__)]
        if values.columns.nlevels > 1 or values.columns.is_unique:
            return with_axes_last(values)
    return values


def index_of(values: Any) -> pd.Index | None:
    """The labels of its rows, if it has any."""
    if isinstance(values, xr.DataArray) and values.ndim != 0:
        for name, labels in values.coords.items():
            if str(name).lower() == "id" and labels.dims == values.dims[:1]:
                return pd.Index(labels.values, name=name)
        return values.indexes.get(values.dims[0])
    return values.index if isinstance(values, (pd.Series, pd.DataFrame)) else None


def shared_index(columns: Iterable[Any], kind: str) -> pd.Index | None:
    """Rows are paired by their places, so no column may have the same labels in another order."""
    indexes = [index for index in map(index_of, columns) if index is not None]
    others = [index for index in indexes if not index.equals(indexes[0])]
    if any(set(index) == set(indexes[0]) for index in others):
        raise BadInput(f"{kind}'s columns have their rows in different orders; join them in a DataFrame")
    ids = [index for index in indexes if any(str(name).lower() == "id" for name in index.names)]
    if not all(index.equals(ids[0]) for index in ids):
        raise BadInput(f"{kind}'s columns have the rows of different ids; join them in a DataFrame")
    return next(iter(ids or ([] if others else indexes)), None)


def may_hold_ids(index: pd.Index) -> bool:
    """Whether links may mean its numbers, and not those from 1 that agents without ids get."""
    is_default = index.name is None and index.equals(pd.RangeIndex(len(index)))
    levels = map(index.get_level_values, range(index.nlevels))
    has_numbers = any(map(pd.api.types.is_numeric_dtype, levels)) or index.name is not None
    return (
        has_numbers
        and index.is_unique
        and not is_default
        and not index.equals(pd.RangeIndex(1, len(index) + 1))
    )


def columns_in(fields: Any, kind: str) -> list[tuple[str, Any]]:
    """Of a DataFrame, a Dataset or a dict."""
    if not hasattr(fields, "items"):
        raise BadInput("agents must have arrays for each kind, such as {'Cell': {'position': array}}")
    if isinstance(fields, pd.DataFrame):
        fields = with_index_as_columns(fields)
    columns = [(str(name), in_order_of_axes(values, str(name))) for name, values in fields.items()]
    names = [name for name, _ in columns]
    if isinstance(fields, xr.Dataset):
        labels = {name: one.values for name, one in fields.coords.items() if one.ndim == 1}
        rows = [one.dims[0] for one in fields.values() if one.ndim == 1]
        index = fields.indexes.get(rows[0]) if rows else None
    else:
        index = shared_index((values for _, values in columns), kind)
        labels = {} if index is None else {name: index.get_level_values(name) for name in index.names if name}
    columns += [(str(name), values) for name, values in labels.items() if gives_id_or_axis(name, names)]
    if index is not None and ROW_NUMBERS not in names and "id" not in names and may_hold_ids(index):
        columns.append((ROW_NUMBERS, []))
    return columns


def other_labels_in(fields: Any, kind: str, columns: Iterable[str]) -> dict[str, Any]:
    """The levels of the rows' index, or their coordinates, that count for a field that no column gives."""
    if isinstance(fields, xr.Dataset):
        rows = {one.dims[:1] for one in fields.values()}
        labels: dict[Any, Any] = {name: one.values for name, one in fields.coords.items() if one.dims in rows}
    else:
        index = shared_index((values for _, values in fields.items()), kind)
        labels = {} if index is None else {name: index.get_level_values(name) for name in index.names if name}
    taken = set(columns)
    return {str(name): values for name, values in labels.items() if str(name) not in taken}
