"""halo runs this for a model in Python: translate.py PACKAGE MODEL.py FOLDER.

PACKAGE is the folder of halo's own copy of halosim. FOLDER gets the file `answer`: the translation or, if it
has a `question`, the results under CPython. halosim/lang/handover.py describes both.
"""

from __future__ import annotations

import contextlib
import ctypes
import io
import linecache
import os
import signal
import sys
import types
from importlib.util import decode_source, source_from_cache
from pathlib import Path
from typing import Any

PR_SET_PDEATHSIG = 1


def provide_halosim(folder: str) -> None:
    """Only a model that uses the rest of it waits for pandas, or needs that."""

    def rest(name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        del vars(package)["__getattr__"]
        exec(Path(folder, "__init__.py").read_text(), vars(package))
        return getattr(package, name)

    package = sys.modules["halosim"] = types.ModuleType("halosim")
    vars(package).update(__path__=[folder], __getattr__=rest)


def model_in(file: Path) -> Any:
    from halosim.lang import Model, ModelError

    module = sys.modules["<model>"] = types.ModuleType("<model>")
    module.__file__, sys.path[0], sys.argv[:] = str(file), str(file.parent), [str(file)]
    text = decode_source(file.read_bytes())
    linecache.cache[str(file)] = len(text), None, io.StringIO(text).readlines(), str(file)  # for good
    exec(compile(text, file, "exec", dont_inherit=True), vars(module))
    classes = {each for each in vars(module).values() if isinstance(each, type) and issubclass(each, Model)}
    models = {each for each in classes - {Model} if not classes.intersection(each.__subclasses__())}
    models = {each for each in models if each.__module__ == module.__name__} or models
    if len(models) != 1:
        names = ", ".join(sorted(each.__name__ for each in models)) or "none"
        raise ModelError(f"it must have one class that derives from halosim.lang.Model, and it has {names}")
    return models.pop()


def watch_files() -> set[str]:
    """Gives the files that are opened for reading from now on."""
    opened: set[str] = set()
    headers = str(
        Path(__file__).parents[2] / "include/halo"
    )  # halosim reads those to call exp() and the like

    def hear(event: str, details: tuple[Any, ...]) -> None:
        is_read = event == "sqlite3.connect" or (
            event == "open" and not details[2] & (os.O_TRUNC | os.O_WRONLY)
        )
        if is_read and isinstance(details[0], (bytes, str, os.PathLike)):
            path = os.path.abspath(os.fsdecode(details[0]))
            with contextlib.suppress(ValueError):
                path = source_from_cache(path) if path.endswith(".pyc") else path
            if not path.startswith(headers):
                opened.add(path)

    sys.addaudithook(hear)
    return opened


def answer_for(file: str, question: Path) -> bytes:
    from halosim.lang import ModelError, handover

    # The processes that the file starts inherit this.
    if (mark := f"\n{os.path.realpath(file)}\n") in (loading := os.environ.get("HALO_TRANSLATING", "")):
        raise ModelError('the file runs itself as it is loaded: put that under `if __name__ == "__main__":`')
    os.environ["HALO_TRANSLATING"] = loading + mark
    if question.exists():
        return bytes(handover.results_of(model_in(Path(file)), question.read_text(encoding="utf-8")))
    opened = watch_files()
    answer, notes = handover.translation_of(model_in(Path(file)), list(opened))
    for note in notes:
        print(f"Note: {note}")
    return bytes(answer)


def main(package: str, model: str, folder: str) -> None:
    out = Path(folder, "answer").absolute()
    if sys.version_info < (3, 9):  # noqa: UP036
        out.write_text("it needs Python 3.9 or later: set HALO_PYTHON to such a program")
        return
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    sys.dont_write_bytecode = True
    provide_halosim(package)
    from halosim.lang import handover

    try:
        answer = answer_for(model, out.with_name("question"))
    except (Exception, SystemExit) as error:
        answer = handover.complaint_about(error, __file__)
    out.write_bytes(answer)


if __name__ == "__main__":
    main(*sys.argv[1:])
