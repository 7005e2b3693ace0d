"""The values that `interpret` is given. The command's own decoder reads them, as it does for a run."""

from __future__ import annotations

import array
from collections.abc import Mapping
from typing import Any

from halosim.errors import BadInput
from halosim.lang.fields import Whole, fields_of, is_enum
from halosim.lang.images import Image
from halosim.lang.model import LARGEST, Model, Parameter, Table, parameters_of
from halosim.lang.numbers import f32
from halosim.lang.oracle.engine import Engine, Request

REAL, INTEGER, FLAG, CHOICE, TABLE, IMAGE = range(6)
LARGEST_F32 = (2 - 2**-23) * 2.0**127


def declaration(name: str, type_: Any, lowest: float = -LARGEST, highest: float = LARGEST) -> tuple[Any, ...]:
    """As `read_parameter` of the command takes it."""
    sort, low, high = REAL, *((-LARGEST_F32, LARGEST_F32) if type_ is f32 else (-LARGEST, LARGEST))
    choices, columns = [each.name for each in type_] if is_enum(type_) else [], []
    if isinstance(type_, Whole):
        sort, low, high = INTEGER, max(type_.low, -(2**53)), min(type_.high, 2**53)
    elif isinstance(type_, Table):
        sort, columns = (
            TABLE,
            [declaration(column, field.type) for column, field in fields_of(type_.row).items()],
        )
    elif type_ in (bool, Image) or choices:
        sort = CHOICE if choices else FLAG if type_ is bool else IMAGE
    return name, sort, max(low, lowest), min(high, highest), choices, columns


def value_of(type_: Any, numbers: list[float]) -> Any:
    """From what `numbers_of` of the command gives."""
    if type_ is Image:
        image = Image()
        image._voxels, image._values = tuple(map(int, numbers[:3])), array.array("d", numbers[3:])
        return image
    if isinstance(type_, Table):
        types = [field.type for field in fields_of(type_.row).values()]
        rows = (numbers[start : start + len(types)] for start in range(0, len(numbers), len(types)))
        return [type_.row(*(value_of(each, [x]) for each, x in zip(types, row))) for row in rows]
    if is_enum(type_):
        return list(type_)[int(numbers[0])]
    return int(numbers[0]) if isinstance(type_, Whole) else type_(numbers[0])


def decoded(model: type[Model], given: Mapping[str, Any]) -> dict[str, Any]:
    """Raises BadInput."""
    import pandas as pd  # which a model that the command runs does not need

    from halosim.scenario import Scratch, setting_of

    def value(name: str, declared: Parameter, thing: Any) -> Any:
        if isinstance(declared.type, Table) and isinstance(thing, (list, tuple)):
            rows = [row if isinstance(row, Mapping) else vars(row) for row in thing]
            plain = [{key: float(x) if isinstance(x, f32) else x for key, x in row.items()} for row in rows]
            thing = pd.DataFrame(plain, columns=None if rows else list(fields_of(declared.type.row)))
        with Scratch() as scratch:
            text = setting_of(name, float(thing) if isinstance(thing, f32) else thing, scratch)
            if declared.is_data and text == "default":
                return declared.default
            asked = declaration(name, declared.type, declared.lowest, declared.highest)
            try:
                return value_of(declared.type, engine.ask(Request.decode, asked, text))
            except ValueError as error:
                raise BadInput(str(error)) from None

    parameters, engine = parameters_of(model), Engine()
    if unknown := set(given) - set(parameters):
        raise BadInput(f"there is no parameter {min(unknown)!r}; there are: {', '.join(parameters)}")
    return {
        name: thing if isinstance(thing, Image) else value(name, parameters[name], thing)
        for name, thing in given.items()
    }
