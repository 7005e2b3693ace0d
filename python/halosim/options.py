"""Turns Python's arguments into the command's."""

from __future__ import annotations

import difflib
import enum
import os
import sys
import warnings
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, TypedDict, Union

import numpy as np

from halosim.errors import BadInput
from halosim.installation import cached_source
from halosim.lang import Model as PythonModel
from halosim.lang.handover import translation_of
from halosim.models import Model

PathLike = Union[str, "os.PathLike[str]"]
ModelLike = Union[PathLike, type[PythonModel]]


class Frames(TypedDict, total=False):
    """What to record for a film: see docs/recording.md."""

    every: int  #: steps
    kinds: str | Sequence[str]  #: all by default
    fields: str | Sequence[str]  #: beside "id" and "position"; all by default
    sample: float  #: only about this fraction, and the same agents in every frame
    name: str  #: to tell several films apart


class Options(TypedDict, total=False):
    """How a run is carried out and saved. None of them changes its result.

    Each is the option of `halo run` with the same name; `halo run --help` has their defaults.
    """

    nodes: int  #: how many to start here, or to wait for on a cluster
    threads: int  #: for each node; not on a cluster, whose nodes are already running
    memory_limit: int | str  #: for each node, such as "3GiB"; not on a cluster
    save_every: int  #: 0 saves only the last step
    keep: Sequence[int]  #: steps to save, and to keep when later ones are saved
    keep_every: int
    frames: int | Frames | Sequence[Frames]  #: for Run.frames; a number means {"every": number}
    lineage: (
        bool | str | Sequence[str]
    )  #: records births and deaths for Run.lineage: of all kinds, or of these
    copies: int
    rule_timeout: int  #: seconds
    balance: bool
    halo_codec: Literal["auto", "raw", "delta"]


def text_of(value: Any, name: str) -> str:
    if isinstance(value, (bool, np.bool_)):
        return "true" if value else "false"
    if isinstance(value, enum.IntEnum):  # str() of one differs between versions of Python
        return text_of(value.value, name)
    if isinstance(value, np.floating):  # The shortest digits of a float32 are those of another double.
        return str(float(value))
    if isinstance(value, (int, float, str, np.number)):
        return str(value)
    raise BadInput(f"{name} must be a number, a string or a bool, not {value!r}")


def flags(**values: Any) -> list[str]:
    """--name=value for each that is not None. The items of a list are joined with commas."""
    words = []
    for name, value in values.items():
        if value is None:
            continue
        if isinstance(value, os.PathLike):
            value = os.fspath(value)
        items = value if isinstance(value, Iterable) and not isinstance(value, str) else [value]
        if text := ",".join(text_of(item, name) for item in items):
            words.append(f"--{name.replace('_', '-')}={text}")
        elif name == "fields":  # To the command, no choice means all.
            words.append("--fields=position")
        elif name in ("kinds", "step"):
            raise BadInput(f"{name} must not be empty; leave it out for the default")
    return words


def switches(**values: bool) -> list[str]:
    """--name for each that is true."""
    return [f"--{name.replace('_', '-')}" for name, value in values.items() if value]


def option_flags(options: Options) -> list[str]:
    known = list(Options.__annotations__)
    for name in options:
        if name not in known:
            close = difflib.get_close_matches(name, known, 1)
            advice = f"did you mean {close[0]!r}?" if close else f"the options are {', '.join(known)}."
            raise BadInput(f"there is no option {name!r}; {advice} A model's own go in parameters={{...}}")
    values: dict[str, Any] = dict(options)
    if isinstance(values.get("balance"), bool):
        values["balance"] = "on" if values["balance"] else "off"
    frames, lineage = values.pop("frames", None), values.pop("lineage", None)
    films = frames if isinstance(frames, (list, tuple)) else [] if frames is None else [frames]
    recorded = (
        switches(lineage=bool(lineage))
        if isinstance(lineage, (bool, np.bool_))
        else flags(lineage_of=lineage)
    )
    return [*flags(**values), *map(frames_flag, films), *recorded]


def frames_flag(frames: Any) -> str:
    """Also takes the command's own text."""
    if isinstance(frames, str):
        return f"--frames={frames}"
    values = dict(frames) if isinstance(frames, Mapping) else {"every": frames}
    return "--frames=" + ",".join(word.removeprefix("--") for word in flags(**values))


def model_argument(model: ModelLike) -> str:
    if isinstance(model, type) and issubclass(model, PythonModel):
        answer, notes = translation_of(model)
        for note in notes:
            warnings.warn(note, stacklevel=2)
        return cached_source(f"{model.__name__}.translation", answer)
    if not isinstance(model, (str, os.PathLike)):
        raise BadInput(
            f"model must be a shipped model's name, a file's path, a class or C++ source, not {model!r}"
        )
    os.environ.setdefault("HALO_PYTHON", sys.executable)  # for a .py file, which may import our packages
    is_source = isinstance(model, str) and ("\n" in model or "HALO_MODEL" in model)
    return os.fspath(Model(str(model)) if is_source else model)
