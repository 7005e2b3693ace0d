"""`populate` places agents at known points with `plot.contains`; one on a far closed wall is silently left
out, while one on the near wall is placed.

Class: wrong answer
Promise: docs/api.md: `contains(point)` is "true in exactly one plot: use it to place an agent at a known
  point"; docs/semantics.md: "Standing exactly on a closed or absorbing wall is inside"
"""

from _lib import CONTROL, bug, model, no_case, ok, run

top = 39.999 if CONTROL else 40
got = run(
    model(
        """
#include <halo/halo.hpp>
struct Cell { int age = 0; HALO_PRIVATE(age) };
struct Poles {
  void setup(halo::World& world) { world.size = {40, 40, 40}; }
  void populate(halo::Plot& plot) const {
    for (const halo::Vec3 pole : {halo::Vec3{20, 20, 0}, halo::Vec3{20, 20, %s}})
      if (plot.contains(pole)) plot.add(Cell{}, pole);
  }
  void step(halo::Self<Cell> self) const { ++self->age; }
};
HALO_MODEL(Poles, Cell)
"""
        % top
    ),
    1,
)
if got.code is None or " error: " in got.error or (CONTROL and got.code != 0):
    no_case(got)
if got.code != 0:
    ok(f"it is refused: {got}")
if got.ledger[-1]["agents"] != 2:
    bug(
        f"of two cells, on the floor and at z = {top}, the run has {got.ledger[-1]['agents']}, and "
        f"exit code 0"
    )
ok("both cells are there")
