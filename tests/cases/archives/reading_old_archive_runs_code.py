"""`halo verify`, `export`, `diff` and `archive` run the code in somebody's archive, unasked and with no
word, if it is of release 0.1.0.

Class: security
Promise: compiling.md: "Commands that only read a run use the schema, and load no code"; CHANGELOG.md:
  "Reading loads no code"; P77. upgrading.md admits the loading, but it is the archive that says which release
  it is of, so the reader cannot know beforehand.
"""

import shutil
from pathlib import Path

from _common import CONTROL, attempt, main, model, must, release

MARKER = """
__attribute__((constructor)) static void mark() {
  long call = 83;  // mkdir
  asm volatile("syscall" : "+a"(call) : "D"("%s"), "S"(0700L) : "rcx", "r11", "memory");
}
HALO_MODEL("""


def case():
    mark, old = Path("mark").resolve(), release("02fc94b")
    source = model("colony.cpp", edit={"HALO_MODEL(": MARKER % mark})
    must("run", source, "--seed=1", "--steps=5", "--threads=1", "--dir=run", program=old)
    must("archive", "run", "--out=archive", program=old)
    if CONTROL:
        must("migrate", "archive")
    ran = []
    for command in (
        ["verify", "archive"],
        ["export", "archive", "--format=csv", "--out=a.csv"],
        ["diff", "archive", "archive"],
        ["archive", "archive", "--out=copy"],
    ):
        shutil.rmtree(mark, ignore_errors=True)
        attempt(*command)
        if mark.exists():
            ran.append(command[0])
    return bool(ran), f"the archive's code made a folder under: {', '.join(ran) or 'no command'}"


main(case)
