"""The runs that a branch goes back to, as `halo status` tells them."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, Literal


@dataclass(frozen=True)
class Change:
    of: Literal["parameter", "seed", "source", "release", "compiler"]
    name: str  #: of a parameter
    before: str | None  #: this and the next are None where the model has no such parameter
    after: str | None


@dataclass(frozen=True)
class Ancestor:
    """A run that was branched, together with those that it merely continued."""

    model: str
    source: str  #: a checksum
    release: str
    compiler: str  #: with its options; empty for a shipped model, or a plug-in that was built by hand
    seed: int
    parameters: dict[str, str]  #: all of them, as `parameters=` takes them; a table or an image by its hash
    step: int  #: from which the next run began
    digest: str  #: of that step
    changes: list[Change]  #: that the next run made


@dataclass(frozen=True)
class Ancestry:
    """The beginning is that of the earliest origin, or of the run itself if it has none."""

    beginning: Literal["own first state", "imported file", "not recorded"] = "own first state"
    first_step: int = 0
    origins: list[Ancestor] = field(default_factory=list)  #: the earliest first


def ancestry_of(definition: Any) -> Ancestry:
    if (told := definition.get("ancestry")) is None:
        return Ancestry()
    origins = [
        Ancestor(
            origin["model_name"],
            origin["source"],
            origin["release"],
            origin["compiler"],
            int(origin["seed"]),
            origin["values"],
            int(origin["step"]),
            origin["digest"],
            [
                Change(one["of"].lower(), one["name"], one.get("before"), one.get("after"))
                for one in origin["changes"]
            ],
        )
        for origin in told["origins"]
    ]
    return Ancestry(told["beginning"].lower().replace("_", " "), int(told["first_step"]), origins)
