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
from halosim.labels import Labels
from halosim.tables import AgentFrame, frame_of


def next_object(stream: IO[bytes]) -> Any:
    line = stream.readline()
    if not line.endswith(b"\n"):
        raise EOFError
    return json.loads(line)


class AgentStream:
    """Read it once, in one of three ways. Each gives batches of any size."""

    def __init__(self, stream: IO[bytes]) -> None:
        self.head = next_object(stream)
        self.labels = Labels(**self.head["labels"])
        self._stream = stream
        self._kinds = {kind["name"]: kind["fields"] for kind in self.head["kinds"]}

    def frame_of(self, kind: str | None, arrays: Agents, names: bool) -> AgentFrame:
        """None is the only kind. With `names`, enums are given by name."""
        kind = kind or only_name(sorted(self._kinds), None, "kind")
        ids, vectors = (
            [field["name"] for field in self._kinds[kind] if field[quality]]
            for quality in ("is_id", "is_vector")
        )
        return frame_of(arrays, ids, vectors, self.labels.enums.get(kind, {}) if names else {})

    def __iter__(self) -> Iterator[Agents]:
        """If there is only one kind."""
        only_name(sorted(self._kinds), None, "kind")
        return (batch for _, batch in self.batches())

    def batches(self) -> Iterator[tuple[str, Agents]]:
        """With their kinds. The first of each is empty, and has the types."""
        yield from ((kind, self._read(kind, 0)) for kind in self._kinds)
        while "end" not in (line := next_object(self._stream)):
            if "kind" in line:
                yield line["kind"], self._read(line["kind"], line["rows"])

    def stretches(self) -> Iterator[tuple[float, dict[str, Agents]]]:
        """For recorded rows: a step, and each kind's rows up to it that have not been given yet."""
        none = {kind: self._read(kind, 0) for kind in self._kinds}
        kinds = dict(none)
        while "end" not in (line := next_object(self._stream)):
            if "kind" in line:
                kinds[line["kind"]] = self._read(line["kind"], line["rows"])
            else:
                yield line["through_step"], kinds
                kinds = dict(none)
        yield math.inf, none

    def _read(self, kind: str, rows: int) -> Agents:
        arrays = {}
        for field in self._kinds[kind]:
            dtype = np.dtype(field["dtype"])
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
