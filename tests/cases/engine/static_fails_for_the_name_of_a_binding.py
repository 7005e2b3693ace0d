"""A rule has `const auto [x, y, z] = self.position()`; a sound static after it that says `size.x`, or has an
`x` of its own, fails the run as if it used the agent.

Class: broken promise
Promise: repeatable.md: a static may be initialised "from constants, the model's members and the seed"
Cause: StaticChecks::lambda_of captures each structured binding whose name is among the static's words.
"""

from _lib import CONTROL, bug, model, ok, run

source = model(
    """
#include <halo/halo.hpp>
struct Cell {};
struct Spread {
  halo::Vec3 size{4, 4, 4};
  halo::Observable spread;
  void setup(halo::World& world) { world.size = size; spread = world.sum("spread"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(20); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const auto [NAME, y, z] = self.position();
    static const double middle = size.x / 2;
    static const auto square = [](double x) { return x * x; };
    self.observe(spread, square(NAME - middle));
  }
};
HALO_MODEL(Spread, Cell)
""".replace("NAME", "along" if CONTROL else "x")
)
result = run(source, 1)
if result.code != 0:
    bug(f"a sound model gave {result}")
ok(f"the run gave {result}")
