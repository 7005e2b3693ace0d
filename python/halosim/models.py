"""Models that are given as text."""

from __future__ import annotations

import os
import re
from pathlib import Path

from halosim.command import call
from halosim.errors import BadInput
from halosim.installation import cached_source

HEADER = "#include <halo/halo.hpp>"


def with_own_headers_found(source: str) -> str:
    """The file will lie elsewhere, so #include "..." must name the working folder."""

    def found(include: re.Match[str]) -> str:
        header = Path(include[2])
        return f'{include[1]}"{header.absolute()}"' if header.exists() else include[0]

    return re.sub(r'^(\s*#\s*include\s*)"([^"]+)"', found, source, flags=re.MULTILINE)


class Model:
    """A model's C++ source. It can be given wherever a .cpp file can, and so can the source itself.

    halo's header is included if the source does not do that. Its own headers are in the working folder.
    """

    def __init__(self, source: str) -> None:
        named = re.search(r"^\s*HALO_MODEL\s*\(\s*(?:\w+::)*(\w+)", source, re.MULTILINE)
        if not named:
            raise BadInput(
                "a model's source must end with a line HALO_MODEL(YourModel, YourKinds...). "
                "One in Python needs no %%halo: define its classes in a plain cell, and run the model's class"
            )
        self.source = source
        self.name = named[1]
        if HEADER not in source:  # on an empty first line, so that the other lines keep their numbers
            source = HEADER + source if source.startswith("\n") else f"{HEADER}\n{source}"
        self._text = with_own_headers_found(source).encode()

    def __repr__(self) -> str:
        return f"<halosim.Model {self.name}>"

    def __fspath__(self) -> str:
        return cached_source(f"{self.name}.cpp", self._text)

    def describe(self) -> str:
        """Compiles it, and lists its parameters, kinds, grids and observables."""
        return call("describe", os.fspath(self)).rstrip()
