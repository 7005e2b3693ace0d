"""A user gzips an export, and later exports another step with `--kinds` to the same name. That export is not
refused, and its import delivers the earlier step's messages again, with exit 0 and no warning.

Class: wrong answer
Promise: P168 (messages of another export are refused), P164 (an export beside a file that would pass for a
  part of it is refused)
"""

import gzip
from pathlib import Path

from _common import CONTROL, Refused, bug, halo, imported, main, ok, write

SOURCE = """#include <halo/halo.hpp>
struct Cell { uint64_t heard = 0; HALO_PRIVATE(heard) };
struct Letter { uint64_t state = 0; HALO_FIELDS(state) };
struct Chat {
  void setup(halo::World& world) { world.size = {0.5, 0.5, 0}; world.message<Letter>(); }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    for (const auto letter : self.messages<Letter>()) self->heard = letter->state;
    for (const auto other : self.neighbours()) self.send(other, Letter{self.step() + 1});
  }
};
HALO_MODEL(Chat, Cell)
"""


def case():
    model = write("chat.cpp", SOURCE)
    halo("run", model, "--seed=1", "--steps=8", "--keep=3", "--threads=1", "--dir=a")
    halo("export", "a", "--step=3", "--format=csv", "--out=cells.csv")
    for path in [] if CONTROL else list(Path().glob("*.csv")):
        Path(f"{path}.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()
    try:
        halo("export", "a", "--kinds=Cell", "--format=csv", "--out=cells.csv")
        stale = (imported(model, "cells.csv", steps=1).heard == 3).sum()
    except Refused as refusal:
        return ok(f"refused: {refusal}")
    return (
        bug(f"{stale} cells of step 8 got the letters of step 3")
        if stale
        else ok("no letter of step 3 has come")
    )


main(case)
