"""The commands that a sweep's threads have started. Only the main thread hears of an interrupt."""

from __future__ import annotations

import contextlib
import contextvars
import subprocess
import threading
import uuid
import weakref
from collections.abc import Iterator
from typing import Any


class Children:
    def __init__(self) -> None:
        self.name = uuid.uuid4().hex
        self._lock = threading.Lock()
        self._processes: weakref.WeakSet[subprocess.Popen[Any]] = weakref.WeakSet()
        self._have_ended = False
        BY_NAME[self.name] = self

    def add(self, process: subprocess.Popen[Any]) -> None:
        with self._lock:
            self._processes.add(process)
            if self._have_ended:
                process.terminate()

    def end(self) -> None:
        """Asks all to end, also those that start later. A run saves the step that it has reached."""
        with self._lock:
            self._have_ended = True
            for process in self._processes:
                process.terminate()


BY_NAME: weakref.WeakValueDictionary[str, Children] = weakref.WeakValueDictionary()
CURRENT: contextvars.ContextVar[Children | None] = contextvars.ContextVar("children", default=None)


@contextlib.contextmanager
def as_children_of(name: str) -> Iterator[None]:
    """Holds for the commands that this thread starts meanwhile. In another process it does nothing."""
    earlier = CURRENT.set(BY_NAME.get(name))
    try:
        yield
    finally:
        CURRENT.reset(earlier)


def adopt(process: subprocess.Popen[Any]) -> None:
    if children := CURRENT.get():
        children.add(process)
