"""A rule makes two draws in one expression, and g++ and clang++ give other bits, both with exit code 0.

Class: broken promise
Promise: P9 ("g++ and clang++ give a well-defined model the same bits").
"""

import shutil

from _lib import CONTROL, bug, model, no_case, ok, run

if not (shutil.which("g++") and shutil.which("clang++")):
    no_case("it needs both g++ and clang++")
MOVE = (
    "const double distance = self.normal(); self.move_by(distance * self.random_direction());"
    if CONTROL
    else "self.move_by(self.normal() * self.random_direction());"
)
source = model(
    """
#include <halo/halo.hpp>
struct Cell { int age = 0; HALO_PRIVATE(age) };
struct Walk {
  void setup(halo::World& world) { world.size = {100, 100, 100}; }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(200); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { %s }
};
HALO_MODEL(Walk, Cell)
"""
    % MOVE
)
gcc, clang = (run(source, 5, HALO_CXX=compiler) for compiler in ("g++", "clang++"))
if gcc.code == 2 and clang.code == 2 and not CONTROL:
    ok(f"both builds are refused: {gcc}")
if gcc.code != 0 or clang.code != 0:
    no_case(f"g++: {gcc}; clang++: {clang}")
if gcc.digest != clang.digest:
    bug(f"g++ gave {gcc} and clang++ {clang}, with exit code 0")
ok(f"the same bits: g++ {gcc}, clang++ {clang}")
