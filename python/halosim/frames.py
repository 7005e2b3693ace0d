"""The world at one step, as pictures and animations take it."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from numpy.typing import ArrayLike

from halosim.labels import Labels


@dataclass(frozen=True)
class Frame:
    """Run.frames makes one of each kept step. Any other source of positions can make them too."""

    step: int
    size: tuple[float, ...]  #: of the world, on x, y and z
    #: For each kind, arrays or a DataFrame. Only "position" is needed; see Style for the others.
    agents: Mapping[str, Any]
    grids: Mapping[str, ArrayLike] = field(default_factory=dict)  #: indexed [x, y, z]
    periodic: tuple[bool, ...] = (False, False, False)
    note: str = ""  #: for the title, such as what was left out
    labels: Labels = field(default_factory=Labels)
