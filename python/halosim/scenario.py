"""All that decides a run's result, as the command's arguments and the files that they name."""

from __future__ import annotations

import contextlib
import csv
import os
import shutil
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Protocol, Union, runtime_checkable

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from halosim.arrays import FirstState, array_of, write_first_state
from halosim.errors import BadInput
from halosim.labelled import by_labels, flat_table, table_if_labelled
from halosim.options import ModelLike, PathLike, flags, model_argument, switches, text_of

#: A table is a DataFrame or a CSV file. An image is an array that is indexed [x, y, z], or a .npy file.
Value = Union[bool, int, float, str, "os.PathLike[str]", pd.DataFrame, xr.DataArray, NDArray[Any]]
Parameters = Mapping[str, Value]


@dataclass(frozen=True)
class Origin:
    """A saved step that other runs can start from. Run.origin makes one."""

    path: Path
    number: int | None
    step: int | None  #: None is the latest when the other run starts
    seed: int
    from_here: bool = False
    stored_model: bool = False
    other_compiler: bool = False
    without_past: bool = False
    #: whether the run was going on, and so will soon delete the step unless it is kept
    is_passing: bool = field(default=False, compare=False, repr=False)

    def as_latest(self) -> Origin:
        """If the step is passing, the command is to find the latest itself."""
        return replace(self, step=None) if self.is_passing else self


@runtime_checkable
class HasOrigin(Protocol):
    """A Run, which stands for its last saved step."""

    def origin(self) -> Origin: ...


Start = Union[FirstState, PathLike, Origin, HasOrigin]


class Scratch(contextlib.ExitStack):
    """Files for the command, which are deleted when it is closed."""

    def __init__(self, parent: PathLike | None = None) -> None:
        super().__init__()
        self._parent = parent and os.fspath(parent)
        self._folder: Path | None = None
        self._files = 0

    def path(self, name: str) -> Path:
        if self._folder is None:
            folder = tempfile.TemporaryDirectory(prefix="halosim-", dir=self._parent)
            self._folder = Path(self.enter_context(folder)).absolute()
        self._files += 1
        (self._folder / str(self._files)).mkdir()
        return self._folder / str(self._files) / name


def file_named_by(value: Any) -> Path | None:
    if isinstance(value, str) and value.startswith("@"):
        return Path(value[1:])
    return Path(value) if isinstance(value, os.PathLike) else None


def numbers_of(image: xr.DataArray | NDArray[Any], name: str) -> NDArray[Any]:
    numbers, gaps = array_of(by_labels(image, name), name)
    if gaps.any() or numbers.dtype.kind not in "biuf":
        raise BadInput(f"{name} must hold only numbers, with none masked")
    return numbers.astype(np.float32) if numbers.dtype == np.float16 else numbers


def setting_of(key: str, value: Any, scratch: Scratch, *, copy_files: bool = False) -> str:
    """What follows KEY= in --set."""
    name = f"parameter {key!r}"
    if isinstance(value, (np.ndarray, xr.DataArray)) and value.ndim == 0:
        value = value.item()
    if isinstance(value, np.ndarray) and value.dtype.names:
        value = pd.DataFrame(value)
    if isinstance(value, xr.DataArray):
        value = table_if_labelled(value)
    if isinstance(value, pd.DataFrame):
        path, table = scratch.path("table.csv"), flat_table(value, name)
        # Without na_rep, a row of NaN would be blank, and be passed over.
        table.to_csv(path, index=False, quoting=csv.QUOTE_ALL, na_rep="NA")
    elif isinstance(value, (np.ndarray, xr.DataArray)):
        np.save(path := scratch.path("array.npy"), numbers_of(value, name))
    elif given := file_named_by(value):
        try:
            path = Path(shutil.copyfile(given, scratch.path(given.name))) if copy_files else given
        except OSError as error:
            raise BadInput(f"cannot read the file {given}: {error.strerror}") from None
    else:
        return text_of(value, name)
    return f"@{path}"


def setting_flags(parameters: Parameters | None, scratch: Scratch) -> list[str]:
    if parameters is not None and not isinstance(parameters, Mapping):
        raise BadInput(f"parameters must be a dict, such as {{'scale': 2}}, not {parameters!r}")
    return [f"--set={key}={setting_of(key, value, scratch)}" for key, value in (parameters or {}).items()]


def stored(first_state: Start | None, scratch: Scratch) -> Origin | Path | None:
    """The same first state, in a form that another process can be given."""
    if isinstance(first_state, FirstState):
        write_first_state(first_state, path := scratch.path("first_state"))
        return path
    if isinstance(first_state, (str, os.PathLike)):
        return Path(first_state)
    if isinstance(first_state, HasOrigin):
        return first_state.origin().as_latest()
    if first_state is None or isinstance(first_state, Origin):
        return first_state
    raise BadInput(
        "first_state must be halosim.FirstState({'Kind': table}, grids), the path of a file, or a run"
    )


def scenario_flags(
    model: ModelLike | None,
    seed: int | None,
    steps: int,
    parameters: Parameters | None,
    first_state: Start | None,
    as_is: bool,
    scratch: Scratch,
) -> list[str]:
    words = [*flags(seed=seed, steps=steps), *setting_flags(parameters, scratch)]
    start = stored(first_state, scratch)
    if isinstance(start, Origin):
        words += [f"--from={start.path}", *flags(from_run=start.number, from_step=start.step)]
        words += switches(from_here=start.from_here, stored_model=start.stored_model, as_is=as_is)
        words += switches(other_compiler=start.other_compiler, without_past=start.without_past)
    elif model is None:
        raise BadInput("give a shipped model's name, a file's path or C++ source; or a run to start from")
    elif start is not None:
        words += [f"--import={start}", *switches(as_is=as_is)]
    return words if model is None else [model_argument(model), *words]
