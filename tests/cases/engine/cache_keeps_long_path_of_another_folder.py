"""A model with `when` on lanes holds its path, for its messages. In a folder whose path has over 256 letters,
it gets the plug-in of a copy elsewhere, which holds that copy's path.

Class: broken promise
Promise: compiling.md: such a model "is compiled once for each folder"
Cause: halo looked for the whole folder in the assembly, where g++ writes a long text in pieces.

In the control the paths are short.
"""

import _lib
from _lib import CONTROL, FOLDER, bug, colony, halo, no_case, ok

RULE = "self.when(self->value < 1, [&] { self->value = 2; });"

for name in ("first", "second"):
    _lib.FOLDER = FOLDER / ("d" * (1 if CONTROL else 260 - len(str(FOLDER)))) / name
    _lib.FOLDER.mkdir(parents=True)
    source = colony(RULE, self="halo::lanes::Agents<Cell> auto& self")
    plugin = source.with_suffix(".so")
    if (
        result := halo("compile", source, "--out", plugin, HALO_CACHE=str(FOLDER / "cache"), timeout=400)
    ).code != 0:
        no_case(result)
if b"/first/model.cpp" in plugin.read_bytes():
    bug("the second plug-in holds the first one's path")
if b"/second/model.cpp" not in plugin.read_bytes():
    no_case("the plug-in holds no path")
ok("each plug-in holds its own path")
