"""Compiles and calls halo's C++ headers, so that their logic is not written again for CPython."""

from __future__ import annotations

import ctypes
import functools
import hashlib
import os
import shlex
import subprocess
import threading
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Callable

from halosim.errors import HaloError
from halosim.installation import cache_folder
from halosim.lang.oracle.engine import Engine

WORDS = ctypes.POINTER(ctypes.c_double)
ANSWER = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_char_p, WORDS, ctypes.c_size_t)
Answerer = Callable[[Iterator[float]], Sequence[float]]


@functools.cache
def compiled(text: str) -> ctypes.CDLL:
    """The text follows wire.hpp. It is compiled once for each version of halo's headers."""
    root = Engine().folder()
    text = Path(__file__).with_name("wire.hpp").read_text() + text
    identity = hashlib.sha256(f"{root}{text}".encode())
    for header in sorted((root / "include/halo").rglob("*.hpp")):
        identity.update(header.read_bytes())
    path = cache_folder() / f"native-{identity.hexdigest()[:16]}.so"
    if not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        own, draft = (
            root / "lib/halo/compiler/c++",
            path.with_suffix(f".{os.getpid()}-{threading.get_ident()}"),
        )
        compiler = shlex.split(os.environ.get("HALO_CXX", "")) or [str(own) if own.exists() else "g++"]
        options = [
            "-std=c++20",
            "-w",
            "-ffp-contract=off",
            "-fwrapv",
            "-fno-access-control",
            "-shared",
            "-fPIC",
        ]
        search_path = ["-Xlinker", "-rpath", "-Xlinker", f"{root}/lib"]  # -Wl would split it at a comma
        linked = [f"-L{root}/lib", *search_path, "-Wl,-Bsymbolic", "-l:libsleef.so.3"]
        command = [*compiler, *options, f"-I{root}/include", "-x", "c++", "-", *linked, "-o", str(draft)]
        done = subprocess.run(command, input=text, text=True, capture_output=True)
        if done.returncode != 0:
            raise HaloError(f"halo's headers do not compile:\n{done.stderr}")
        draft.replace(path)
    if any(each.stat().st_uid != os.geteuid() for each in (path, path.parent)):
        raise HaloError(
            f"another user could put code in {path.parent}: set HALO_CACHE to a folder of your own"
        )
    return ctypes.CDLL(str(path))


def as_array(words: Sequence[float]) -> Any:
    return (ctypes.c_double * (len(words) + 1))(*map(float, words))


def call(text: str, name: str, words: Sequence[float], answerers: Mapping[str, Answerer]) -> list[float]:
    """Calls a function that `text` defines with FOR_PYTHON. What the C++ throws becomes a ValueError."""
    result: list[float] = []
    answers: list[Any] = []  # which must outlive the call
    raised: list[BaseException] = []

    def answer(question: bytes, given: Any, count: int) -> int | None:
        try:
            if question == b"result":
                result.extend(given[:count])
            asked = answerers.get(question.decode())
            answers.append(as_array(asked(iter(given[:count])) if asked else ()))
        except BaseException as error:  # it cannot pass through C++
            raised.append(error)
            return None
        return ctypes.addressof(answers[-1])

    function = getattr(compiled(text), name)
    function.restype, function.argtypes = ctypes.c_char_p, [WORDS, ANSWER]
    thrown = function(as_array(words), ANSWER(answer))
    if raised or thrown:
        raise raised[0] if raised else ValueError(thrown.decode())
    return result
