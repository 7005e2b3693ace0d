"""Functions that give the same bits on every machine, which those of `math` do not.

Under CPython they are halo's own too: its header is compiled, and nothing is written twice.
"""

from __future__ import annotations

import ctypes
import functools
import hashlib
import os
import shlex
import subprocess
from pathlib import Path
from typing import Callable

from halosim.errors import HaloError
from halosim.installation import cache_folder, find_halo

ARGUMENTS: dict[str, int] = {}  # how many each function takes


@functools.cache
def _library() -> ctypes.CDLL:
    root = Path(find_halo()).resolve().parents[1]
    text = (root / "include/halo/math.hpp").read_text() + "".join(
        f'extern "C" double of_{name}(double x, double y) '
        f"{{ return halo::{name}({', '.join('xy'[:count])}); }}\n"
        for name, count in ARGUMENTS.items()
    )
    path = cache_folder() / f"maths-{hashlib.sha256(f'{root}{text}'.encode()).hexdigest()[:16]}.so"
    if not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        own, draft = root / "lib/halo/compiler/c++", path.with_suffix(f".{os.getpid()}")
        compiler = shlex.split(os.environ.get("HALO_CXX", "")) or [str(own) if own.exists() else "g++"]
        options = ["-std=c++20", "-O1", "-ffp-contract=off", "-shared", "-fPIC", f"-I{root}/include"]
        linked = [f"-L{root}/lib", f"-Wl,-rpath,{root}/lib", "-l:libsleef.so.3", "-o", str(draft)]
        command = [*compiler, *options, "-x", "c++", "-", *linked]
        done = subprocess.run(command, input=text, text=True, capture_output=True)
        if done.returncode != 0:
            raise HaloError(f"halo's mathematical functions do not compile:\n{done.stderr}")
        draft.replace(path)
    if any(each.stat().st_uid != os.geteuid() for each in (path, path.parent)):
        raise HaloError(
            f"another user could put code in {path.parent}: set HALO_CACHE to a folder of your own"
        )
    return ctypes.CDLL(str(path))


def _repeatable(name: str, count: int = 1) -> Callable[..., float]:
    def function(x: float, y: float = 0.0, /) -> float:
        compiled = getattr(_library(), f"of_{name}")
        compiled.restype, compiled.argtypes = ctypes.c_double, [ctypes.c_double] * 2
        return float(compiled(float(x), float(y)))

    ARGUMENTS[name], function.__name__ = count, name
    return function


exp, exp2, expm1 = map(_repeatable, ("exp", "exp2", "expm1"))
log, log2, log10, log1p = map(_repeatable, ("log", "log2", "log10", "log1p"))
sin, cos, tan, asin, acos, atan = map(_repeatable, ("sin", "cos", "tan", "asin", "acos", "atan"))
sinh, cosh, tanh = map(_repeatable, ("sinh", "cosh", "tanh"))
cbrt, erf, tgamma, lgamma = map(_repeatable, ("cbrt", "erf", "tgamma", "lgamma"))
pow, atan2, hypot = (_repeatable(name, 2) for name in ("pow", "atan2", "hypot"))
