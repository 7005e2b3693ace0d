"""A byte is damaged in a part of a local run's history that is all later than its kept step. That step,
whose own history is sound, can no longer be archived, and `--from` it drops every earlier observable.

Class: broken promise
Promise: P14 (kept steps stay readable), P90, P170
"""

from pathlib import Path

from _common import CONTROL, NoCase, attempt, flip, main, must, observables

MODEL = """#include <halo/halo.hpp>
struct Cell {
  int age = 0;
  HALO_PRIVATE(age)
};
struct Ages {
  halo::Observable ages;
  void setup(halo::World& world) { world.size = {9, 9, 9}, ages = world.histogram("ages", 0, 1000, 1000); }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, plot.random_position()); }
  void step(halo::Self<Cell> self) const { self.observe(ages, ++self->age); }
};
HALO_MODEL(Ages, Cell)
"""


def case():
    Path("ages.cpp").write_text(MODEL)
    must(
        "run",
        "ages.cpp",
        "--seed=1",
        "--steps=140",
        "--save-every=10",
        "--keep=10",
        "--threads=1",
        "--dir=run",
    )
    parts = sorted(
        (int(file.name.split("-")[0]), file) for file in Path("run").glob("nodes/0/vault/*/[1-9]*.blob")
    )
    if len(parts) < 2:
        raise NoCase("the history is in one part")
    if not CONTROL:
        flip(parts[-1][1])
    archived = attempt("archive", "run", "--step=10", "--out=archive")
    must("run", "--from=run", "--from-step=10", "--steps=20", "--threads=1", "--dir=next")
    rows = len(observables("next", "--with-past"))
    return archived.code != 0 or rows != 20, (
        f"the history's parts end at {[step for step, _ in parts]}; the archive of step 10 exits "
        f"{archived.code}, and a run from it has {rows} of 20 rows"
    )


main(case)
