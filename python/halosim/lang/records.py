"""Records under CPython. A store converts the value, checks its range, and copies it into the field."""

from __future__ import annotations

import operator
from collections.abc import Iterator
from typing import Any, ClassVar, TypeVar

from halosim.lang.fields import Declared, Id, LinkTo, ListOf, Whole, fields_of, is_record
from halosim.lang.numbers import Vec3, Vec3f

Same = TypeVar("Same", bound="Record")


class Items:
    """The value of a field that is a list. Its length cannot change."""

    def __init__(self, type_: ListOf, values: Any) -> None:
        self.type, self.values = type_, [stored(type_.item, value) for value in values]
        if len(self.values) != type_.size:
            raise ValueError(f"this list has {type_.size} items, and not {len(self.values)}")

    def __len__(self) -> int:
        return self.type.size

    def __getitem__(self, index: int) -> Any:
        return self.values[operator.index(index)]

    def __setitem__(self, index: int, value: Any) -> None:
        self.values[index] = replacement(self.type.item, self[index], value)

    def __iter__(self) -> Iterator[Any]:
        """Each item is read when its turn comes, as a list's is."""
        return map(self.__getitem__, range(len(self)))

    def __repr__(self) -> str:
        return repr(self.values)


def stored(type_: Any, value: Any) -> Any:
    """A copy, as a field of that type holds it."""
    if isinstance(type_, Whole):
        if not type_.low <= operator.index(value) <= type_.high:
            raise OverflowError(f"{value} does not fit {type_.name}")
        return int(value)
    if isinstance(type_, ListOf):
        return Items(type_, value)
    if is_record(type_):
        return type_(**{name: getattr(value, name) for name in fields_of(type_)})
    if isinstance(type_, LinkTo) or type_ is Id:
        return Id(value.high, value.low, type_.kinds if isinstance(type_, LinkTo) else ())
    return type_(*value) if type_ in (Vec3, Vec3f) else type_(value)


def replacement(type_: Any, old: Any, new: Any) -> Any:
    """As in plain Python, other names keep the old list or record."""
    return old if new is old else stored(type_, new)


def overwritten(old: Any, new: Any) -> Any:
    """halo's libraries change lists and records in place."""
    if isinstance(old, Items):
        old.values = list(map(overwritten, old.values, new.values))
    elif isinstance(old, Record):
        vars(old).update({name: overwritten(vars(old)[name], value) for name, value in vars(new).items()})
    else:
        return new
    return old


class Record(Declared):
    """Like a dataclass, with no other attributes than its fields. One can be a field of another."""

    _is_record: ClassVar[bool] = True

    def __init__(self, *values: Any, **named: Any) -> None:
        fields = fields_of(type(self))
        given = dict(**dict(zip(fields, values)), **named)
        if len(values) > len(fields) or not set(given) <= set(fields):
            raise TypeError(f"{type(self).__name__} has only these fields: {', '.join(fields)}")
        for name, field in fields.items():
            vars(self)[name] = stored(field.type, given.get(name, field.default))

    def copy(self: Same, /, **changes: Any) -> Same:
        """A new one with the same fields, but for those that are given."""
        return type(self)(**{**{name: getattr(self, name) for name in fields_of(type(self))}, **changes})

    def __repr__(self) -> str:
        values = (f"{name}={getattr(self, name)!r}" for name in fields_of(type(self)))
        return f"{type(self).__name__}({', '.join(values)})"

    def _set(self, name: str, value: Any) -> None:
        fields = fields_of(type(self))
        if name not in fields:
            raise AttributeError(f"{type(self).__name__} has no field `{name}`")
        vars(self)[name] = replacement(fields[name].type, vars(self)[name], value)


# An editor would take any name for a field if it saw this.
setattr(Record, "__setattr__", Record._set)  # noqa: B010


class Message(Record):
    """What one agent sends to another, which gets it in the next step."""

    @property
    def sender(self) -> Id:
        """Of a message that has arrived."""
        return vars(self)["<sender>"]  # type: ignore[no-any-return]
