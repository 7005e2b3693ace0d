"""A sweep's first state as it is when the sweep begins, whatever becomes of its files or its run."""

from __future__ import annotations

import re
import shutil
from dataclasses import replace
from pathlib import Path

from halosim.arrays import FirstState
from halosim.errors import BadInput
from halosim.runs import Run
from halosim.scenario import Origin, Scratch, Start, stored

BESIDE_AGENTS = re.compile(r"(.+)\.(grids|messages|provenance)(\.\w+){0,2}")


def copy_with_files_beside(file: Path, scratch: Scratch) -> Path:
    """Other exports' files are only linked. Renamed agents may need those, and the command checks them."""
    copy = scratch.path(file.name)
    if file.is_symlink():
        copy.symlink_to(copy_with_files_beside(file.resolve(), scratch))
    else:
        shutil.copyfile(file, copy)
    for other in file.absolute().parent.iterdir():
        if other.name == file.name or not (match := BESIDE_AGENTS.fullmatch(other.name)):
            continue
        if f"{file.name}.".startswith(f"{match[1]}.") and other.is_file():
            shutil.copyfile(other, copy.with_name(other.name))
        else:
            copy.with_name(other.name).symlink_to(other)
    return copy


def frozen_start(given: Start | None, scratch: Scratch) -> Origin | Path | None:
    start = stored(given, scratch)
    if isinstance(start, Origin):
        run = Run(start.path, start.number)
        if run.status().phase == "active":  # and so about to delete the step
            run = run.archive(scratch.path("origin"), step=start.step)
        now = run.origin(start.step)
        return replace(start, path=now.path, number=now.number, step=now.step)
    if start is None or isinstance(given, FirstState):
        return start
    try:
        return copy_with_files_beside(start, scratch)
    except OSError as error:
        raise BadInput(f"cannot read the file {error.filename or start}: {error.strerror or error}") from None
