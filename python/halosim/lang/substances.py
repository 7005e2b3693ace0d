"""Substances such as oxygen, which diffuse at any speed. docs/substances.md is the guide."""

from __future__ import annotations

import enum
from dataclasses import dataclass
from typing import Any

from halosim.lang.binding import Handle, in_cpp
from halosim.lang.fields import u64
from halosim.lang.numbers import Vec3
from halosim.lang.records import Record


class Face(enum.Enum):
    """One of the world's six walls."""

    x_low, x_high, y_low, y_high, z_low, z_high = range(6)


@dataclass(eq=False)
class Substance(Handle):
    _settings: dict[str, Any]


@in_cpp("halo::Meter")
class Meter(Record):
    """A field in which an agent remembers one exchange with a substance. Only halo reads or writes it."""

    place: Vec3
    clearance: float
    saturation: float
    due: u64
    owner: u64
