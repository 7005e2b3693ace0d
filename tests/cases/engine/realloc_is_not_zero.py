"""A rule grows an array of counts with realloc; the new part holds what other agents left there, and the run
differs from the reference, with exit code 0.

Class: wrong answer
Promise: P1; docs/repeatable.md: "Local variables start as zero, and so does memory from `new` and `malloc`".
  realloc is accepted, and is not listed under what halo cannot see.
"""

from _lib import CONTROL, model, must_equal_reference

GROW = (
    "auto* more = static_cast<int*>(std::malloc((ring + 1) * sizeof(int)));"
    " std::copy_n(counts, rings, more); std::free(counts); counts = more;"
    if CONTROL
    else "counts = static_cast<int*>(std::realloc(counts, (ring + 1) * sizeof(int)));"
)
must_equal_reference(
    model(
        """
#include <cstdlib>
#include <halo/halo.hpp>
struct Cell { double crowd = 0; HALO_PRIVATE(crowd) };
struct Rings {
  halo::Observable crowd;
  void setup(halo::World& world) { world.size = {20, 20, 20}; world.radius = 3; crowd = world.sum("crowd"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    int* counts = nullptr;
    size_t rings = 0;
    for (const auto other : self.neighbours()) {
      const auto ring = static_cast<size_t>(10 * other.distance());
      if (ring >= rings) { %s rings = ring + 1; }
      ++counts[ring];
    }
    self->crowd = 0;
    for (size_t ring = 0; ring < rings; ++ring) self->crowd += counts[ring];
    std::free(counts);
    self.observe(crowd, self->crowd);
  }
};
HALO_MODEL(Rings, Cell)
"""
        % GROW
    ),
    2,
    show="crowd",
    may_refuse=not CONTROL,
)
