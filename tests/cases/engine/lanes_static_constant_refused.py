"""A rule on lanes has a `static const` number of a lanes type, and the run is refused for a plain variable
that changes inside `when`, which it does not have.

Class: broken promise
Promise: P93; docs/repeatable.md: "A `static` may still be initialised when it is first reached"
"""

from _lib import CONTROL, model, must_equal_reference

must_equal_reference(
    model(
        """
#include <halo/lanes.hpp>
namespace lanes = halo::lanes;
struct Cell { float size = 0; HALO_PRIVATE(size) };
struct Growth {
  void setup(halo::World& world) { world.size = {20, 20, 20}; }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(lanes::Agents<Cell> auto& self) const {
    using Float = lanes::Each<decltype(self), float>;
    %s const Float growth = 0.25F;
    self.when(self->size < 0.5F, [&] { self->size += growth; });
  }
};
HALO_MODEL(Growth, Cell)
"""
        % ("" if CONTROL else "static")
    ),
    3,
)
