"""In a world whose lengths are above about 2e19 (a galaxy in metres), a link that is longer than
`longest_link` does not break on lanes, with exit code 0.

Class: wrong answer
Promise: P1, P93; docs/api.md allows sides and radii "from 1e-50 to 1e50"
"""

from _lib import CONTROL, model, must_equal_reference

must_equal_reference(
    model(
        """
#include <halo/lanes.hpp>
constexpr double unit_length = %s;
struct Star { int seen = 0; halo::Link<Star> partner; HALO_PRIVATE(seen, partner) };
struct Pairs {
  halo::Observable linked;
  void setup(halo::World& world) {
    world.size = halo::Vec3{100, 100, 100} * unit_length;
    world.radius = 4 * unit_length;
    world.plot_side = 100 * unit_length;
    world.longest_link<Star>(2 * unit_length);
    linked = world.count("linked");
  }
  void populate(halo::Plot& plot) const {
    for (int n = 0; n < 20000; ++n) {  // one of the links is too long
      const halo::Vec3 at = 0.9 * plot.random_position();
      const halo::Id first = plot.add(Star{}, at);
      plot.add(Star{.partner = first}, at + halo::Vec3{(n == 12345 ? 3 : 1) * unit_length, 0, 0});
    }
  }
  void step(halo::lanes::Agents<Star> auto& self) const {
    self.follow(self->partner, [&](const auto&) { self->seen += 1; self.observe(linked); },
                [](halo::Self<Star>) {});
  }
};
HALO_MODEL(Pairs, Star)
"""
        % ("1" if CONTROL else "3e19")
    ),
    3,
    show="linked",
)
