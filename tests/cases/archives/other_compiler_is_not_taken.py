"""clang++ built a run's model, and this machine has only g++; `--from` is refused even with
`--other-compiler`.

Class: broken promise
Promise: commands.md: "If that is missing, or `HALO_CXX` names the other, give `--other-compiler`"
Cause: build_model (run_options.cpp) and rebuild take compiler_for the origin, whatever that flag says.
"""

import os
from pathlib import Path

from _common import CONTROL, attempt, main, model, must


def case():
    source = model("colony.cpp")
    clang = os.environ | {"HALO_CXX": "clang++"}
    must("run", source, "--seed=1", "--steps=10", "--threads=1", "--dir=origin", env=clang)
    tools = Path("tools").resolve()
    tools.mkdir()
    for tool in Path("/usr/bin").iterdir():
        if CONTROL or "clang" not in tool.name:
            (tools / tool.name).symlink_to(tool)
    elsewhere = os.environ | {"PATH": str(tools)}
    rest = attempt("reference", source, "--from=origin", "--steps=12", "--other-compiler", env=elsewhere)
    return rest.code != 0, "the run goes on" if rest.code == 0 else rest.why


main(case)
