"""The user's modules that a model imports, each as it was when Python loaded it."""

from __future__ import annotations

import ast
import contextlib
import importlib.util
import inspect
import os
import sys
import sysconfig
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

PACKAGE = str(Path(__file__).parents[1])
INSTALLED = (
    *(os.path.join(os.path.realpath(each), "") for each in (PACKAGE, sysconfig.get_path("stdlib"))),
    "/etc/", "/proc/", "/sys/", "/usr/lib/", "/usr/share/",
)  # fmt: skip
OF_PACKAGES = ("/site-packages/", "/dist-packages/", "/__pycache__/", "/.cache/matplotlib/")
# By file: the module's spec, which a reload replaces, and its bytes when a model first imported it.
FIRST_SEEN: dict[str, tuple[object, bytes]] = {}


def is_users(path: str) -> bool:
    """Like the headers of the system, installed packages and their caches are no part of a model."""
    real = os.path.realpath(path)
    return os.path.isfile(real) and not real.startswith(INSTALLED) and not any(x in real for x in OF_PACKAGES)


def text_in(module: Any, name: str) -> str:
    """To ask a lazy module in the usual way would load it."""
    found = inspect.getattr_static(module, name, "")
    return found if isinstance(found, str) else ""


def imported_by(text: str | bytes, package: str) -> Iterator[str]:
    """Names that may be those of modules."""
    with contextlib.suppress(ImportError, SyntaxError, ValueError):
        for node in ast.walk(ast.parse(text)):
            if isinstance(node, (ast.Import, ast.ImportFrom)):
                start = ""
                if isinstance(node, ast.ImportFrom):
                    start = importlib.util.resolve_name("." * node.level + (node.module or ""), package) + "."
                for words in (f"{start}{each.name}".split(".") for each in node.names):
                    yield from (".".join(words[: count + 1]) for count in range(len(words)))


def as_loaded(module: Any, file: str) -> bytes:
    """Empty for a compiled one."""
    spec = inspect.getattr_static(module, "__spec__", None)
    if file not in FIRST_SEEN or FIRST_SEEN[file][0] is not spec:
        FIRST_SEEN[file] = spec, Path(file).read_bytes() if file.endswith(".py") else b""
    return FIRST_SEEN[file][1]


def modules_behind(texts: Mapping[str, str], names: Mapping[str, Any]) -> dict[str, bytes]:
    """The files that those import, directly or not. `names` are the model's globals.

    A notebook's imports may be in any cell.
    """
    packages = {text_in(x, "__file__"): text_in(x, "__package__") for x in list(sys.modules.values())}
    waiting: list[tuple[str | bytes, str]] = [(cell, "") for cell in names.get("_ih", ())]
    waiting += [(text, packages.get(file, names.get("__package__") or "")) for file, text in texts.items()]
    found: dict[str, bytes] = {}
    while waiting:
        for module in map(sys.modules.get, imported_by(*waiting.pop())):
            if (file := text_in(module, "__file__")) not in found and is_users(file):
                with contextlib.suppress(OSError):
                    found[file] = as_loaded(module, file)
                    waiting.append((found[file], text_in(module, "__package__")))
    return found
