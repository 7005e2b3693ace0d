"""What a run's numbers mean. See docs/labels.md."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray


@dataclass(frozen=True)
class Labels:
    """A unit is empty unless the model gives it."""

    length_unit: str = ""
    time_unit: str = ""
    time_step: float = 1
    time: float | None = None  #: of a state
    units: Mapping[str, str] = field(default_factory=dict)  #: of fields, grids and observables
    #: By kind and field, the number for each name.
    enums: Mapping[str, Mapping[str, Mapping[str, int]]] = field(default_factory=dict)
    histograms: Mapping[str, Sequence[float]] = field(default_factory=dict)  #: the low and the high end


def with_unit(name: str, unit: str | None) -> str:
    return f"{name} [{unit}]" if unit else name


def unit_attributes(unit: str | None) -> dict[str, str]:
    """For xarray, whose plots show it."""
    return {"units": unit} if unit else {}


def by_name(values: NDArray[Any], numbers: Mapping[str, int]) -> pd.Categorical:
    """A value that has no name is called by its digits."""
    names = {int(value): str(value) for value in np.unique(values)}
    names |= {number: name for name, number in numbers.items()}
    order = sorted(names)
    codes = np.searchsorted(np.array(order, values.dtype), values)
    return pd.Categorical.from_codes(codes, [names[number] for number in order])
