"""A model has a right `populate(halo::Plot&) const` and a helper of the same name; `populate` is never
called, and the run ends with exit code 0.

Class: wrong answer
Promise: P8; docs/semantics.md: "`populate` is called once for each" plot
"""

from _lib import CONTROL, bug, model, no_case, ok, run

got = run(
    model(
        """
#include <halo/halo.hpp>
struct Cell { int age = 0; HALO_PRIVATE(age) };
struct Tumour {
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    world.add_agents(halo::at_step(2), {{}, world.size}, [this](halo::Plot& plot) { HELPER(plot, 50); });
  }
  void HELPER(halo::Plot& plot, int total) const {
    for (auto n = plot.share(total); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void populate(halo::Plot& plot) const { HELPER(plot, 1000); }
  void step(halo::Self<Cell> self) const { ++self->age; }
};
HALO_MODEL(Tumour, Cell)
""".replace("HELPER", "scatter" if CONTROL else "populate")
    ),
    5,
)
if got.code == 2 and "populate" in got.error and not CONTROL:
    ok(f"it is refused: {got}")
if got.code != 0:
    no_case(got)
if got.ledger[-1]["agents"] != 1050:
    warned = "warning" in (got.error + got.out).lower()
    bug(
        f"the run has {got.ledger[-1]['agents']} cells of 1050, with exit code 0 and "
        f"{'a' if warned else 'no'} warning"
    )
ok("all 1050 cells are there")
