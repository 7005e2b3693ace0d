"""What Python tells the command of a model, be it a file or a class. src/model/python.cpp is the other end.

An answer is a row of parts, each followed by a zero byte, or else the text of a complaint.
"""

from __future__ import annotations

import importlib.util
import os
import traceback
from collections.abc import Iterable
from pathlib import Path

from halosim.errors import HaloError
from halosim.installation import cached_source
from halosim.lang import Interpreted, Model, translate
from halosim.lang.imported import PACKAGE, is_users, modules_behind
from halosim.lang.model import parameters_of
from halosim.lang.oracle.digest import digest, digest_of_rows
from halosim.lang.oracle.given import value_of

MOST_DATA_BYTES = 2**30  # the command reads each file whole, whenever the run goes on


def as_on_disk(path: str, text: str) -> bytes:
    """With the file's own encoding and ends of lines, unless it has been edited meanwhile."""
    held = Path(path).read_bytes()
    is_same = importlib.util.decode_source(held).rstrip("\n") == text.rstrip("\n")
    return held if is_same else text.encode()


def answer_of(parts: Iterable[bytes]) -> bytes:
    return b"".join(part + b"\0" for part in parts)


def translation_of(model: type[Model], also_read: Iterable[str] = ()) -> tuple[bytes, list[str]]:
    """The answer, and notes for the user.

    Its parts are the path of the C++, that one's meaning, and the path and the text of each file that it was
    made from. Data has no text, since a run keeps only its checksum.
    """
    result = translate(model)
    notes = list(result.notes)
    files = {
        os.path.abspath(path): as_on_disk(path, text)
        for path, text in result.files.items()
        if os.path.isfile(path)
    }
    for path, text_as_loaded in sorted(modules_behind(result.files, model._origin.names).items()):
        files.setdefault(os.path.abspath(path), text_as_loaded)
    for path in sorted(set(filter(is_users, also_read))):
        if os.path.getsize(path) > MOST_DATA_BYTES:
            notes.append(f"{path} is so large that an edit of it will not be noticed")
        elif path not in files:
            files[path] = Path(path).read_bytes() if path.endswith(".py") else b""
    head = os.fsencode(cached_source(f"{result.name}.cpp", result.cpp.encode())), b"%d" % result.meaning
    return answer_of(
        [*head, *(part for path, text in files.items() for part in (os.fsencode(path), text))]
    ), notes


def results_of(model: type[Model], question: str) -> bytes:
    """The question has the seed and the last step, and then a line with each parameter's name and numbers.

    A part of the answer is about one state: its digest, that of the rows of its step, and what that observed.
    """
    (seed, steps), *settings = map(str.split, question.split("\n"))
    messages, declared = translate(model).messages, parameters_of(model)
    values = {name: value_of(declared[name].type, list(map(float, words))) for name, *words in settings}
    run = Interpreted(model, int(seed), values)

    def part() -> bytes:
        last = [series[-1] for series in run.observed.values() if series]
        observed = (repr(float(x)) for each in last for x in (each if isinstance(each, list) else [each]))
        return " ".join([digest(run, messages), digest_of_rows(run), *observed]).encode()

    parts = [part()]
    while run.steps < int(steps) and not run.has_ended:
        run.step()
        parts.append(part())
    return answer_of(parts)


def complaint_about(error: BaseException, *own_files: str) -> bytes:
    """With a traceback of the user's own code."""
    calls = traceback.extract_tb(error.__traceback__)
    lines = traceback.format_list(
        [each for each in calls if not each.filename.startswith((PACKAGE, *own_files))]
    )
    lines += traceback.format_exception_only(type(error), error)
    text = str(error) if isinstance(error, HaloError) else "".join(lines)
    return text.rstrip().replace("\0", " ").encode(errors="backslashreplace")
