"""`--fields step` of recorded frames, for a model that has a field `step`, exits with 0 and leaves that
field out, although the same option gives it for a saved step and `--frames fields=step` records it. A
field `id` or `sequence` is named likewise.

Class: broken promise
Promise: P87 (an export with --fields holds exactly the chosen part)
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main

SOURCE = """#include <halo/halo.hpp>
struct Walker { double step = 0.25; HALO_PRIVATE(step) };
struct Walk {
  void setup(halo::World& world) { world.size = {10, 10, 0}; }
  void populate(halo::Plot& plot) const { plot.add(Walker{}, plot.random_position()); }
  void step(halo::Self<Walker> self) const { self.move_by(self.jitter(self->step)); }
};
HALO_MODEL(Walk, Walker)
"""


def case():
    Path("walk.cpp").write_text(SOURCE)
    halo(
        "run", "walk.cpp", "--seed=1", "--steps=2", "--threads=1", "--frames=every=2,fields=step", "--dir=run"
    )
    done = halo(
        "export",
        "run",
        "--table=frames",
        "--format=csv",
        "--out=/dev/stdout",
        "--fields=field.step" if CONTROL else "--fields=step",
        check=CONTROL,
    )
    if done.returncode == 2:
        return f"refused: {done.stderr}"
    header, row = done.stdout.splitlines()[:2]
    if "0.25" not in row.split(","):
        raise Bug(f"the chosen field is not among {header}")
    return header


main(case)
