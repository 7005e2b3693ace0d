"""Models that are given as text."""

from __future__ import annotations

import hashlib
import os
import re
import tempfile
from pathlib import Path

from halosim.command import cache_folder, call
from halosim.errors import BadInput

HEADER = "#include <halo/halo.hpp>"


def with_own_headers_found(source: str) -> str:
    """The file will lie elsewhere, so #include "..." must name the working folder."""

    def found(include: re.Match[str]) -> str:
        header = Path(include[2])
        return f'{include[1]}"{header.absolute()}"' if header.exists() else include[0]

    return re.sub(r'^(\s*#\s*include\s*)"([^"]+)"', found, source, flags=re.MULTILINE)


def cached_source(name: str, text: bytes) -> str:
    """The same text has the same path, so that it is compiled once, and its runs are known again."""
    cache = cache_folder()
    path = cache / "sources" / hashlib.sha256(text).hexdigest()[:16] / f"{name}.cpp"
    try:
        if not path.exists():
            cache.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.parent.mkdir(parents=True, exist_ok=True)
            with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
                file.write(text)
            os.replace(file.name, path)
    except OSError as error:
        raise BadInput(f"cannot write in {cache}: set HALO_CACHE to another folder") from error
    return str(path)


class Model:
    """A model's C++ source. It can be given wherever a .cpp file can, and so can the source itself.

    halo's header is included if the source does not do that. Its own headers are in the working folder.
    """

    def __init__(self, source: str) -> None:
        named = re.search(r"^\s*HALO_MODEL\s*\(\s*(?:\w+::)*(\w+)", source, re.MULTILINE)
        if not named:
            raise BadInput("a model's source must end with a line HALO_MODEL(YourModel, YourKinds...)")
        self.source = source
        self.name = named[1]
        if HEADER not in source:  # on an empty first line, so that the other lines keep their numbers
            source = HEADER + source if source.startswith("\n") else f"{HEADER}\n{source}"
        self._text = with_own_headers_found(source).encode()

    def __repr__(self) -> str:
        return f"<halosim.Model {self.name}>"

    def __fspath__(self) -> str:
        return cached_source(self.name, self._text)

    def describe(self) -> str:
        """Compiles it, and lists its parameters, kinds, grids and observables."""
        return call("describe", os.fspath(self)).rstrip()
