"""Runs short commands as forks of one `halo` process, since a start takes as long as a small run."""

from __future__ import annotations

import contextlib
import os
import subprocess
import threading
import weakref

from halosim.children import adopt
from halosim.errors import BadInput
from halosim.installation import find_halo

OWN = threading.local()


def close(process: subprocess.Popen[bytes]) -> None:
    """The end of its input ends it, and the command that it runs."""
    with contextlib.suppress(OSError), process:
        with contextlib.suppress(subprocess.TimeoutExpired):  # a fork of Python may hold the input open
            process.communicate(timeout=1)
        process.kill()


class Server:
    """It ends when nothing refers to it, as when its thread has ended."""

    def __init__(self, owner: str) -> None:
        self.owner = owner
        command = [find_halo(), "--commands-from-input"]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        adopt(self._process)
        weakref.finalize(self, close, self._process)

    @property
    def is_alive(self) -> bool:
        return self._process.poll() is None

    def call(self, *words: str) -> subprocess.CompletedProcess[str]:
        requests, answers = self._process.stdin, self._process.stdout
        assert requests and answers
        try:
            requests.write(b"".join(os.fsencode(word) + b"\0" for word in (*words, "")))
            requests.flush()
            code, *sizes = map(int, answers.readline().split())
            texts = [answers.read(size) for size in sizes]
            if len(sizes) != 2 or list(map(len, texts)) != sizes:
                raise EOFError
        except (OSError, ValueError, EOFError):
            self._process.kill()
            return subprocess.CompletedProcess(words, self._process.wait() or 1, "", "")
        return subprocess.CompletedProcess(words, code, *(text.decode(errors="replace") for text in texts))


def call_in_fork(owner: str, *words: str) -> subprocess.CompletedProcess[str]:
    """A thread's calls with the same `owner` share a process, and so its environment and working folder."""
    if not all(word and "\0" not in word for word in words):
        raise BadInput("an argument is empty, or has a zero byte")
    server: Server | None = getattr(OWN, "server", None)
    OWN.server = None  # so that one whose answer was not read is never asked again
    if server is None or server.owner != owner:
        server = Server(owner)
    done = server.call(*words)
    OWN.server = server if server.is_alive else None
    return done
