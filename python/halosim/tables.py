"""Agents as pandas frames, with the columns of `halo export --format csv`."""

from __future__ import annotations

import re
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from halosim.errors import BadInput
from halosim.labels import by_name

AXES = ("x", "y", "z")
ID_PREFIX = "id_"
ID = re.compile(f"({ID_PREFIX})?[0-9a-f]{{32}}")
DEFUSED = re.compile(r"""((?:^|[;\t\r\n])[ "]*)'(?=[=+\-@'])""")
COMPONENT = re.compile(r"(.+?)(\.\d+)?(\.[xyz])?")


class AgentFrame(pd.DataFrame):  # type: ignore[misc]
    """A DataFrame with a row for each agent: id, x, y, z and the model's fields.

    A vector has the columns NAME.x, NAME.y and NAME.z, and an array NAME.0, NAME.1 and so on. frame[NAME]
    gives those side by side as a NumPy array, and so does frame["position"]. An id is text: "id_" and
    32 hexadecimal digits.
    """

    @property
    def _constructor(self) -> type[AgentFrame]:
        return AgentFrame

    def __getitem__(self, key: Any) -> Any:
        if isinstance(key, str) and key not in self.columns and key in (fields := fields_in(self.columns)):
            return super().__getitem__(fields[key]).to_numpy()
        return super().__getitem__(key)


def plain_name(header: str) -> str:
    """Without the apostrophes that keep a spreadsheet from taking a name in a CSV file for a formula."""
    return DEFUSED.sub(r"\1", header)


def fields_in(columns: Iterable[Any]) -> dict[str, list[Any]]:
    """The columns of each field."""
    fields: dict[str, list[Any]] = {}
    columns = list(columns)
    present = set(columns)
    for column in columns:
        match = COMPONENT.fullmatch(str(column))
        is_lone_axis = match and match[3] and not all(str(column)[:-1] + axis in present for axis in AXES)
        if is_lone_axis:
            fields[str(column)] = [column]
            continue
        name = "position" if column in AXES else match[1] if match else ""
        fields.setdefault(name, []).append(column)
    return {name: sorted(parts, key=component_order) for name, parts in fields.items()}


def component_order(column: Any) -> list[str]:
    return [part.rjust(20) for part in str(column).split(".")]


def text_of_ids(ids: NDArray[np.uint64]) -> NDArray[np.str_]:
    digits = np.ascontiguousarray(ids, dtype=">u8").tobytes().hex()
    letters = np.empty((len(digits) // 32, len(ID_PREFIX) + 32), np.uint32)
    letters[:, : len(ID_PREFIX)] = list(ID_PREFIX.encode())
    letters[:, len(ID_PREFIX) :] = np.frombuffer(digits.encode(), np.uint8).reshape(-1, 32)
    return letters.view(f"U{letters.shape[1]}")[:, 0]


def numbers_of_ids(ids: ArrayLike) -> NDArray[np.uint64]:
    """From text of any shape to two numbers each, in a new last dimension."""
    text = np.asarray(ids, dtype=object)
    try:
        numbers = np.frombuffer(bytes.fromhex("".join(text.flat).replace(ID_PREFIX, "")), dtype=">u8")
        return numbers.astype(np.uint64).reshape(*text.shape, 2)
    except (TypeError, ValueError) as error:
        raise BadInput(f"an id must be {ID_PREFIX} and 32 hexadecimal digits") from error


def is_text(values: NDArray[Any]) -> bool:
    return values.dtype.kind in "OU"


def frame_of(
    arrays: dict[str, NDArray[Any]],
    ids: Collection[str],
    vectors: Collection[str],
    enums: Mapping[str, Mapping[str, int]],
) -> AgentFrame:
    """`ids` and `vectors` name the fields that have those types. The fields in `enums` are given by name."""
    columns: dict[str, NDArray[Any]] = {}
    for name, values in arrays.items():
        if name in ids:
            values = text_of_ids(values).reshape(len(values), values.shape[1] // 2)
        elif values.ndim == 1:
            values = values[:, None]
        suffixes = [f".{axis}" for axis in AXES] if name in vectors else [""]
        items = values.shape[1] // len(suffixes)
        stems = [name] if items == 1 else [f"{name}.{item}" for item in range(items)]
        names = AXES if name == "position" else [stem + suffix for stem in stems for suffix in suffixes]
        columns.update(zip(names, (by_name(one, enums[name]) if name in enums else one for one in values.T)))
    return AgentFrame(columns)


def arrays_to_draw(frame: pd.DataFrame) -> dict[str, NDArray[Any]]:
    """The other way, for pictures. An axis that has no column is 0."""
    frame = with_index_as_columns(frame)
    if any(axis in frame.columns for axis in AXES):
        frame = frame.assign(**{axis: 0.0 for axis in AXES if axis not in frame.columns})
    arrays = {}
    for name, columns in fields_in(frame.columns).items():
        values = frame[columns].to_numpy()
        if is_text(values) and all(ID.fullmatch(str(value)) for value in values[:1].flat):
            values = numbers_of_ids(values).reshape(len(frame), 2 * len(columns))
        arrays[name] = values[:, 0] if values.shape[1] == 1 else values
    return arrays


def gives_id_or_axis(label: Any, columns: Iterable[Any]) -> bool:
    """For a level of an index, or a coordinate. It may be in any case, and a column comes first."""
    given = {str(column).lower() for column in columns}
    return str(label).lower() in {"id", *(() if "position" in given else AXES)} - given


def with_index_as_columns(frame: pd.DataFrame) -> pd.DataFrame:
    """Only the levels that are called id, x, y or z."""
    levels = [name for name in frame.index.names if gives_id_or_axis(name, frame.columns)]
    return frame.reset_index(levels) if levels else frame
