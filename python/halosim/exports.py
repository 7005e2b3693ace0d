"""Reading an export in HDF5, whose agents may be split over many files."""

from __future__ import annotations

import bisect
import contextlib
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import numpy.typing as npt

from halosim.errors import BadInput


class Files:
    """Opens an export's files, which may be too many to keep open. Each must stay the one first seen."""

    def __init__(self) -> None:
        self._seen: dict[Path, tuple[int, ...]] = {}

    def note(self, path: Path, status: os.stat_result) -> None:
        identity = status.st_ino, status.st_size, status.st_mtime_ns
        if self._seen.setdefault(path, identity) != identity:
            raise BadInput(f"{path} is of another export than when it was opened; call open_export again")

    @contextlib.contextmanager
    def opened(self, path: Path) -> Iterator[h5py.File]:
        try:
            # By its name, HDF5 would refuse a file that the user has open with other options.
            with path.open("rb") as stream, h5py.File(stream) as file:
                self.note(path, os.fstat(stream.fileno()))
                yield file
        except (OSError, KeyError) as error:
            raise BadInput(
                f"{path} is missing or damaged; copy an export's folder whole ({error})"
            ) from error


class Column:
    """A dataset whose rows lie in several files. Indexing it reads only the files that have those rows."""

    def __init__(self, name: str, rows_by_file: Mapping[Path, int], files: Files) -> None:
        self._name = name
        self._files = files
        self._rows_by_file = rows_by_file
        with files.opened(next(iter(rows_by_file))) as file:
            self.dtype: np.dtype[Any] = file[name].dtype
            self.shape: tuple[int, ...] = (sum(rows_by_file.values()), *file[name].shape[1:])
        self.ndim = len(self.shape)

    def __len__(self) -> int:
        return self.shape[0]

    def __array__(self, dtype: npt.DTypeLike | None = None, copy: bool | None = None) -> npt.NDArray[Any]:
        return np.asarray(self[:], dtype)

    def __getitem__(self, key: Any) -> Any:
        """The first index is a number or a slice."""
        first, *others = key if isinstance(key, tuple) else (key,)
        wanted = range(len(self))[first]
        if not isinstance(wanted, range):
            return self._read(range(wanted, wanted + 1))[(0, *others)]
        direction = slice(None, None, 1 if wanted.step > 0 else -1)
        return self._read(wanted[direction])[(direction, *others)]

    def _read(self, wanted: range) -> npt.NDArray[Any]:
        values = np.empty((len(wanted), *self.shape[1:]), self.dtype)
        start = 0
        for path, rows in self._rows_by_file.items():
            place = slice(bisect.bisect_left(wanted, start), bisect.bisect_left(wanted, start + rows))
            if here := wanted[place]:
                with self._files.opened(path) as file:
                    if len(file[self._name]) != rows:
                        raise BadInput(f"{path} is of another export: {self._name} should have {rows} rows")
                    values[place] = file[self._name][here[0] - start : here[-1] - start + 1 : here.step]
            start += rows
        return values


def open_export(path: str | os.PathLike[str]) -> dict[str, Column]:
    """The datasets of `halo export --format hdf5`, by names such as `agents/Soma/position` or `grids/oxygen`.

    `path` is the export's file, or the folder of one that was made with `--split`.
    """
    main = Path(path).absolute()
    if main.is_dir():
        main /= "all.h5"
    columns, files = {}, Files()
    with files.opened(main) as file:
        for name, grid in file["grids"].items():
            columns[f"grids/{name}"] = Column(grid.name, {main: len(grid)}, files)
        for group in ("agents", "messages"):
            for kind, table in file.get("parts", file)[group].items():
                if "parts" in file:
                    rows_by_file = {main.parent / part: int(rows) for part, rows in table.attrs.items()}
                else:
                    rows_by_file = {main: len(next(iter(table.values())))}
                for part in filter(Path.exists, rows_by_file):
                    files.note(part, part.stat())
                with files.opened(next(iter(rows_by_file))) as first:
                    names = [f"{group}/{kind}/{field}" for field in first[group][kind]]
                columns.update({name: Column(name, rows_by_file, files) for name in names})
    return columns
