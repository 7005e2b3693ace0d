"""Agents as they come from `halo export --format stream`, which docs/files.md describes."""

from __future__ import annotations

import contextlib
import json
import math
from collections.abc import Iterable, Iterator
from typing import IO, Any

import numpy as np

from halosim.arrays import Agents, only_name
from halosim.command import output_of


def next_object(stream: IO[bytes]) -> Any:
    line = stream.readline()
    if not line.endswith(b"\n"):
        raise EOFError
    return json.loads(line)


class AgentStream:
    """Of one kind. Iterate over it once, for batches of any size."""

    def __init__(self, stream: IO[bytes]) -> None:
        kinds = {kind["name"]: kind["fields"] for kind in next_object(stream)["kinds"]}
        self._stream = stream
        self._fields = kinds[only_name(sorted(kinds), None, "kind")]
        self.ids = [field["name"] for field in self._fields if field["is_id"]]
        self.vectors = [field["name"] for field in self._fields if field["is_vector"]]

    def __iter__(self) -> Iterator[Agents]:
        yield self._read(0)  # which has the types, even if there is no agent
        while "end" not in (batch := next_object(self._stream)):
            yield self._read(batch["rows"])

    def _read(self, rows: int) -> Agents:
        arrays = {}
        for field in self._fields:
            dtype = np.dtype(field["dtype"].replace("b1", "u1"))  # A bool is 0 or 1, as in every file.
            shape = (rows, *field["shape"])
            size = dtype.itemsize * math.prod(shape)
            if len(data := self._stream.read(size)) != size:
                raise EOFError
            arrays[field["name"]] = np.frombuffer(data, dtype).reshape(shape)
        return arrays


@contextlib.contextmanager
def agent_stream(*arguments: str) -> Iterator[AgentStream]:
    with output_of("export", *arguments, "--format=stream", "--out=/dev/stdout") as stream:
        yield AgentStream(stream)


def joined(batches: Iterable[Agents]) -> Agents:
    every = list(batches)
    return {name: np.concatenate([batch.pop(name) for batch in every]) for name in list(every[0])}


def in_chunks(batches: Iterable[Agents], rows: int) -> Iterator[Agents]:
    """Each has `rows` agents, but the last, which has at least one."""
    held: list[Agents] = []
    count = 0
    for batch in batches:
        held.append(batch)
        count += len(batch["id"])
        if count < rows:
            continue
        whole, full = joined(held), count - count % rows
        for first in range(0, full, rows):
            yield {name: values[first : first + rows] for name, values in whole.items()}
        held, count = [{name: values[full:] for name, values in whole.items()}], count - full
    if count:
        yield joined(held)
