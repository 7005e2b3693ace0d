"""halo runs this for a model in Python: translate.py PACKAGE MODEL.py OUT [SEED STEPS NAME=VALUE...].

PACKAGE is the folder of halo's own copy of halosim. OUT gets the path of the C++, and then the path and the
text of each Python file, each followed by a zero byte. With a seed, CPython runs the model, and OUT gets
the digest and the observed numbers of each state instead. Or it gets why the model is refused, or has failed.
"""

from __future__ import annotations

import enum
import io
import linecache
import os
import sys
import traceback
import types
from collections.abc import Iterator
from importlib.util import decode_source
from pathlib import Path
from typing import Any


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


def interpreted(model: Any, seed: str, steps: str, *settings: str) -> Iterator[bytes]:
    from halosim.lang import interpret, translate
    from halosim.lang.model import parameters_of
    from halosim.lang.oracle.digest import digest

    def value(name: str, text: str) -> Any:
        if isinstance(declared[name].type, enum.EnumMeta):
            return text
        return text == "true" if text in ("true", "false") else type(declared[name].default)(float(text))

    declared, messages = parameters_of(model), translate(model).messages
    given = dict(each.split("=", 1) for each in settings)
    values = {name: value(name, text) for name, text in given.items() if not declared[name].is_data}
    run = interpret(model, seed=int(seed), steps=0, parameters=values)
    yield digest(run, messages).encode()
    while run.steps < int(steps) and not run.has_ended:
        run.step()
        observed = [x if isinstance(x := series[-1], list) else [x] for series in run.observed.values()]
        yield " ".join([digest(run, messages), *(repr(float(x)) for row in observed for x in row)]).encode()


def translated(model: Any) -> list[bytes]:
    from halosim.installation import cached_source
    from halosim.lang import translate

    result = translate(model)
    for note in result.notes:
        print(f"Note: {note}")
    parts = [os.fsencode(cached_source(result.name, result.cpp.encode()))]
    for path, text in result.files.items():
        if path.endswith(".py"):
            parts += os.fsencode(os.path.abspath(path)), as_on_disk(path, text)
    return parts


def as_on_disk(path: str, text: str) -> bytes:
    """With the file's own encoding and ends of lines, unless it has been edited meanwhile."""
    held = Path(path).read_bytes() if os.path.isfile(path) else b""
    return held if decode_source(held).rstrip("\n") == text.rstrip("\n") else text.encode()


def main(package: str, model: str, out: str, *run: str) -> int:
    if sys.version_info < (3, 9):  # noqa: UP036
        Path(out).write_text("it needs Python 3.9 or later: set HALO_PYTHON to such a program")
        return 1
    sys.dont_write_bytecode = True
    provide_halosim(package)
    from halosim.errors import HaloError

    try:
        found = model_in(Path(model))
        parts = interpreted(found, *run) if run else translated(found)
        Path(out).write_bytes(b"".join(part + b"\0" for part in parts))
        return 0
    except HaloError as error:
        problem = str(error)
    except (Exception, SystemExit) as error:
        calls = [
            each
            for each in traceback.extract_tb(error.__traceback__)
            if not each.filename.startswith((__file__, package))
        ]
        problem = "".join(traceback.format_list(calls) + traceback.format_exception_only(type(error), error))
    Path(out).write_bytes(problem.rstrip().encode(errors="backslashreplace"))
    return 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
