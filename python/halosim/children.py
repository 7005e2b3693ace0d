"""The commands that a sweep's threads have started. Only the main thread hears of an interrupt."""

from __future__ import annotations

import contextlib
import contextvars
import os
import subprocess
import tempfile
import threading
import time
import uuid
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

LOOK_PERIOD_S = 0.2


class Children:
    def __init__(self, name: str) -> None:
        self._lock = threading.Lock()
        self._processes: weakref.WeakSet[subprocess.Popen[Any]] = weakref.WeakSet()
        self._have_ended = False
        BY_NAME[os.getpid(), name] = self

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


BY_NAME: weakref.WeakValueDictionary[tuple[int, str], Children] = weakref.WeakValueDictionary()
CURRENT: contextvars.ContextVar[Children | None] = contextvars.ContextVar("children", default=None)


def processes_in_view() -> str:
    """The same for two processes only if they know others by the same ids."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text() + os.readlink("/proc/self/ns/pid")
    except OSError:
        return uuid.uuid4().hex


@dataclass(frozen=True)
class Parent:
    """A sweep. While it goes on it holds a file open, which an executor's workers on its machine can see."""

    name: str
    view: str
    open_file: Path

    def has_ended(self) -> bool:
        try:
            return self.name not in os.readlink(self.open_file)
        except OSError as error:  # If the whole process is gone, runs that are saved may still be wanted.
            return isinstance(error, FileNotFoundError) and self.open_file.parent.exists()


@contextlib.contextmanager
def new_parent() -> Iterator[Parent]:
    """To leave it ends its children."""
    name = uuid.uuid4().hex
    children = Children(name)
    with tempfile.NamedTemporaryFile(prefix=f"halosim-{name}") as file:
        try:
            yield Parent(name, processes_in_view(), Path(f"/proc/{os.getpid()}/fd/{file.fileno()}"))
        finally:
            children.end()


def end_with(parent: Parent, children: Children) -> None:
    while not parent.has_ended():
        if not parent.open_file.parent.exists():
            return
        time.sleep(LOOK_PERIOD_S)
    children.end()


def children_of(parent: Parent) -> Children | None:
    children = BY_NAME.get((os.getpid(), parent.name))
    if children is None and parent.view == processes_in_view():
        children = Children(parent.name)
        threading.Thread(target=end_with, args=(parent, children), daemon=True).start()
    return children


@contextlib.contextmanager
def as_children_of(parent: Parent) -> Iterator[None]:
    """Holds for the commands that this thread starts meanwhile. On another machine it does nothing."""
    earlier = CURRENT.set(children_of(parent))
    try:
        yield
    finally:
        CURRENT.reset(earlier)


def adopt(process: subprocess.Popen[Any]) -> None:
    if children := CURRENT.get():
        children.add(process)
