"""A float pair term with a tiny range, to count agents on the same point of a fixed-point world, finds no
pairs, with exit code 0.

Class: wrong answer
Promise: P1; docs/semantics.md: "Agents on the same point are" neighbours
"""

from _lib import CONTROL, model, must_equal_reference

must_equal_reference(
    model(
        """
#include <halo/halo.hpp>
struct Cell { double mates = 0; HALO_PRIVATE(mates) };
struct Sites {
  halo::PairSum same_site;
  halo::Observable mates;
  void setup(halo::World& world) {
    world.size = {10, 10, 10};
    world.fixed_point_bits = 8;
    same_site = world.pair_sum({.largest_term = 1});
    world.add_term(same_site, [](const halo::Pair<Cell, Cell, float>&) { return 1.0F; }, %s);
    mates = world.sum("mates");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 1}))
      plot.add(Cell{}, site.position), plot.add(Cell{}, site.position);
  }
  void step(halo::Self<Cell> self) const {
    self->mates = self.sum(same_site).number;
    self.observe(mates, self->mates);
  }
};
HALO_MODEL(Sites, Cell)
"""
        % ("1e-3" if CONTROL else "1e-30")
    ),
    2,
    show="mates",
    may_refuse=True,
)
