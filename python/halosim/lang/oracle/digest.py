"""halo's digest of a state under CPython, as docs/semantics.md defines it."""

from __future__ import annotations

import math
import struct
from collections.abc import Sequence
from typing import Any

from halosim.lang.fields import Id, LinkTo, ListOf, Whole, fields_of, is_enum, is_record
from halosim.lang.numbers import Vec3, Vec3f, f32
from halosim.lang.oracle.run import Interpreted


def packed(type_: Any, value: Any) -> tuple[bytes, int]:
    """The bytes of a field in C++, and their alignment."""
    if is_record(type_) or isinstance(type_, ListOf) or type_ in (Vec3, Vec3f):
        if is_record(type_):
            parts = [packed(field.type, getattr(value, name)) for name, field in fields_of(type_).items()]
        else:
            parts = [packed(type_.item if isinstance(type_, ListOf) else type_.real, item) for item in value]
        body, alignment = b"", max((each for _, each in parts), default=1)
        for part, each in parts:
            body += bytes(-len(body) % each) + part
        return body + bytes(-len(body) % alignment) or b"\0", alignment
    if isinstance(type_, LinkTo) or type_ is Id:
        return struct.pack("<2Q", value.high, value.low), 8
    if isinstance(type_, Whole) or is_enum(type_) or type_ is bool:
        size = (type_.high - type_.low).bit_length() // 8 if isinstance(type_, Whole) else 1
        return (int(value) % 256**size).to_bytes(size, "little"), size
    body = struct.pack("<f" if type_ is f32 else "<d", math.nan if math.isnan(value) else float(value))
    return body, len(body)


def hashed(run: Interpreted, head: bytes, seed: int, body: bytes = b"") -> int:
    first = run.engine.hashed(head, seed)
    return first + sum(run.engine.hashed(body[at : at + 240], first + at) for at in range(0, len(body), 240))


def digest_of_rows(run: Interpreted) -> str:
    """Of those that the last step has recorded. Each counts as an agent: see src/agents/recorded/plan.hpp."""
    total, kinds = 0, run.model.kinds
    for table, agent, order, row in run.rows:
        number = run.world._tables.index(table) * len(kinds) + kinds.index(agent["<kind>"])
        head = struct.pack("<2Q3d", agent["id"].high, agent["id"].low, *agent["position"])
        body = struct.pack("<QI4x", run.steps, order) + packed(type(row), row)[0]
        total += hashed(run, head, 1 << 32 | number, body + bytes(-len(body) % 8))
    return f"{total % 2**128:032x}"


def digest(run: Interpreted, message_types: Sequence[type]) -> str:
    """`message_types` numbers those."""

    def thing(head: bytes, seed: int, record: Any = None) -> int:
        return hashed(run, head, seed, b"" if record is None else packed(type(record), record)[0])

    total = 0
    for agent, id, position in run.agents:
        head = struct.pack("<2Q3d", id.high, id.low, *position)
        total += thing(head, 1 << 32 | run.model.kinds.index(type(agent)), agent)
        for sender, order, message in run.in_flight[id]:
            number = message_types.index(type(message))
            head = struct.pack("<4Q24x2I", id.high, id.low, sender.high, sender.low, order, number)
            total += thing(head, 2 << 32, message)
    for number, voxels in enumerate(run.voxels.values()):
        total += sum(
            thing(struct.pack("<3i4xd", *at, u), 3 << 32 | number) for at, u in voxels.values.items()
        )
    for number, observable in enumerate(run.world._observables):
        lag = max((each._lag for each in run.world._readings if each._observable is observable), default=0)
        for step, value in list(enumerate(run.observed[observable._name]))[max(run.steps - lag, 0) :]:
            total += thing(struct.pack("<2IQ", 0, number, step) + packed(float, value)[0], 4 << 32)
    total += sum(thing(struct.pack("<2IQ8x", 1, *met), 4 << 32) for met in run.feedback.met_in.items())
    return f"{total % 2**128:032x}"
