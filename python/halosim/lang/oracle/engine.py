"""Asks `halo serve-oracle` for what is written only in C++: the reference's solver, and the digest's hash."""

from __future__ import annotations

import array
import enum
import os
import subprocess
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Callable

from halosim.errors import HaloError
from halosim.installation import find_halo


class Request(enum.IntEnum):
    set_up, concentration, gradient, deposit, step, values, hash, decode, folder = range(9)


RESULT, CALL, ERROR = range(3)


def wide(number: int) -> tuple[int, int]:
    """A double holds only half of 64 bits."""
    return number >> 32 & 0xFFFFFFFF, number & 0xFFFFFFFF


def words_in(values: Iterable[Any]) -> Iterator[float]:
    """A list, or a text, begins with its length, and a tuple does not."""
    for value in values:
        if isinstance(value, (list, bytes, str)):
            items = os.fsencode(value) if isinstance(value, str) else value
            yield from words_in((len(items), *items))
        elif isinstance(value, tuple):
            yield from words_in(value)
        else:
            yield float(value.value if isinstance(value, enum.Enum) else value)


def bytes_of(words: Iterable[float]) -> bytes:
    return bytes(int(word) % 256 for word in words)


class Engine:
    def __init__(self) -> None:
        pipe, command = subprocess.PIPE, [find_halo(), "serve-oracle"]
        self.process: Any = subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True)
        self.functions: list[Callable[..., Any]] = []
        weakref.finalize(self, self.process.communicate)

    def numbered(self, function: Callable[..., Any]) -> int:
        """The number by which the engine calls it."""
        self.functions.append(function)
        return len(self.functions)

    def ask(self, request: Request, *values: Any) -> list[float]:
        """What the engine refuses becomes a ValueError."""
        self.send(request, *values)
        while True:
            reply, *words = self.receive(int(self.receive(1)[0]))
            if reply == RESULT:
                return words
            if reply == ERROR:
                raise ValueError(bytes_of(words).decode(errors="replace"))
            answer = self.functions[int(words[0]) - 1](*words[1:])
            self.send(*(() if answer is None else (float(answer),)))

    def send(self, *values: Any) -> None:
        words = array.array("d", words_in(values))
        self.process.stdin.write(array.array("d", [len(words)]) + words)
        self.process.stdin.flush()

    def receive(self, count: int) -> array.array[float]:
        if len(received := self.process.stdout.read(8 * count)) != 8 * count:
            raise HaloError("halo serve-oracle has ended")
        return array.array("d", received)

    def folder(self) -> Path:
        """That of halo's `include` and `lib`. The command may be only a launcher, which lies elsewhere."""
        return Path(os.fsdecode(bytes_of(self.ask(Request.folder))))

    def hashed(self, data: bytes, seed: int) -> int:
        words = self.ask(Request.hash, wide(seed), data)
        return sum(int(word) << shift for word, shift in zip(words, (96, 64, 32, 0)))
