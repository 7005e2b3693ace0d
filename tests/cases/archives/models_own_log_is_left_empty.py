"""A model declares outside calls, and keeps a log of its own in a `FILE` that stays open. `halo reference`
ends with code 0, and the log lacks its last buffer, which here is all of it.

Class: lost data
Promise: repeatable.md: a model may have "a log of its own"
Cause: exit_at_once (exit.cpp) flushes only stdout before `_Exit`.
"""

from pathlib import Path

from _common import CONTROL, main, model, must

HEAD = """#include <cstdio>
extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}
struct Colony {"""
RULE = """self->size += growth;
    static FILE* log = std::fopen("log.txt", "a");
    std::fputs("grown\\n", log);"""


def case():
    rule = RULE + ("std::fflush(log);" if CONTROL else "")
    source = model("colony.cpp", edit={"struct Colony {": HEAD, "self->size += growth;": rule})
    must("reference", source, "--seed=1", "--steps=2")
    lines = len(Path("log.txt").read_text().splitlines())
    return lines < 200, f"the log has {lines} lines for 200 updates"


main(case)
