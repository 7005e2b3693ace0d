"""Names, types and literals in C++. No text of the user's gets there but through `quoted` or `Names`."""

from __future__ import annotations

import math
import re
from dataclasses import dataclass
from typing import Any

from halosim.lang.agent import Sum
from halosim.lang.binding import CPP_NAMES
from halosim.lang.fields import I64, U64, Id, LinkTo, ListOf, Whole, fields_of, is_record
from halosim.lang.model import Table
from halosim.lang.numbers import Vec3, Vec3f, f32
from halosim.lang.substances import Substance
from halosim.lang.triggers import Reading, Trigger
from halosim.lang.world import Grid, Observable, PairSum

SIMPLE_TYPES: dict[Any, str] = {
    bool: "bool",
    float: "double",
    f32: "float",
    Id: "halo::Id",
    **{
        each: f"halo::{each.__name__}"
        for each in (Vec3, Vec3f, Sum, Grid, Observable, PairSum, Reading, Substance, Trigger)
    },
}


@dataclass(frozen=True)
class HandleOf:
    """The type of a handle that is a template."""

    template: type
    argument: type


def quoted(text: str) -> str:
    plain = [
        chr(c) if 32 <= c < 127 and c not in b'"\\?{}' else f"\\{c:03o}"
        for c in text.encode(errors="replace")
    ]
    return f'"{"".join(plain)}"'


def ascii_word(name: str) -> str:
    return re.sub("[^A-Za-z0-9]+", "_", name).strip("_")


def whole_type(whole: Whole) -> str:
    return "py::Wide" if whole.name == "wide" else f"{'u' * (whole.name[0] == 'u')}int{whole.name[1:]}_t"


def whole_literal(value: int, whole: Whole) -> str:
    """Wraps round if it does not fit."""
    if whole.name == "wide":
        return whole_literal(value, I64 if value < 0 else U64)
    value = (value - whole.low) % (whole.high - whole.low + 1) + whole.low
    return f"{whole_type(whole)}{{{value}{'u' * (whole.low == 0)}}}" if value > -(2**63) else "INT64_MIN"


def real_literal(value: float, real: type) -> str:
    limits, sign = f"std::numeric_limits<{SIMPLE_TYPES[real]}>", "-" * (math.copysign(1, value) < 0)
    if math.isnan(value):
        return f"{limits}::quiet_NaN()"
    size = f"{limits}::infinity()" if math.isinf(value) else f"{abs(value)!r}{'F' * (real is f32)}"
    return f"({sign}{size})" if sign else size


class Names:
    """An identifier for each name of the user's, which is no keyword or macro. halo::rename undoes this."""

    def __init__(self, kinds: tuple[type, ...]) -> None:
        self.identifiers: dict[Any, str] = {}
        # The libraries name the fields of their own records, and find some of an agent's by name.
        self.kept = {name for cls in CPP_NAMES if is_record(cls) for name in fields_of(cls)}
        self.kept |= {"attachment", "body", "cycle", "death", "sisters"}
        self.kinds = {kind.__name__: kind for kind in kinds}

    def of(self, named: str | type) -> str:
        """Two classes with one name get two."""
        if named in CPP_NAMES or named in self.kept:
            return CPP_NAMES.get(named, str(named))
        if named not in self.identifiers:
            identifier = f"py_{ascii_word(named if isinstance(named, str) else named.__name__)}"
            while identifier in self.identifiers.values():
                identifier += "x"
            self.identifiers[named] = identifier
        return self.identifiers[named]

    def type(self, type_: Any) -> str:
        if isinstance(type_, ListOf):
            return f"std::array<{self.type(type_.item)}, {type_.size}>"
        if isinstance(type_, LinkTo):
            return f"halo::Link<{', '.join(self.of(self.kinds[name]) for name in type_.kinds)}>"
        if isinstance(type_, HandleOf):
            return f"halo::{type_.template.__name__}<{self.of(type_.argument)}>"
        if isinstance(type_, Table):
            return f"std::vector<{self.of(type_.row)}>"
        if isinstance(type_, Whole):
            return whole_type(type_)
        return SIMPLE_TYPES.get(type_) or self.of(type_)
