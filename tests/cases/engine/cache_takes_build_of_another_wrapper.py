"""Two folders have the same model, and each its own compiler script `./c++`. One script adds an option that
changes the result but not the preprocessed text. That folder gets the other's build from the cache.

Class: wrong answer
Promise: compiling.md: a model is compiled again when "the compiler" changes
Cause: the cache's keys had the compiler's command and version, but not the options that a script adds.

In the control the second folder has a cache of its own.
"""

import _lib
from _lib import CONTROL, FOLDER, bug, colony, ok, sound_reference

CACHE = FOLDER / "cache"


def total_in(name, option, cache):
    (folder := FOLDER / name).mkdir(exist_ok=True)
    (folder / "c++").write_text(f'#!/bin/sh\nexec g++ {option} "$@"\n')
    (folder / "c++").chmod(0o755)
    _lib.FOLDER = folder
    source = colony(
        "Bits bits{}; --bits.two; self->value = bits.two;", before="struct Bits { int two : 2; };"
    )
    return sound_reference(source, 1, HALO_CXX="./c++", HALO_CACHE=str(cache)).last("total") / 600


values = [
    total_in("first", "-fsigned-bitfields", CACHE),
    total_in("second", "-funsigned-bitfields", FOLDER / "other" if CONTROL else CACHE),
]
(ok if values == [-1, 3] else bug)(f"the signed and the unsigned bits hold {values}")
