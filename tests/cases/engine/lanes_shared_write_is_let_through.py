"""A rule on lanes fills a mutable member if it is empty; the run is not failed, and ends with exit code 0
and the values of seed 0.

Class: wrong answer
Promise: P82; P1
"""

from _lib import CONTROL, bug, model, no_case, ok, reference, run

source = model(
    """
#include <halo/lanes.hpp>
struct Cell { double food = 0; HALO_PRIVATE(food) };
struct Land {
  mutable std::vector<double> yields;
  halo::Observable food;
  void setup(halo::World& world) { world.size = {20, 20, 20}; food = world.sum("food"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(%s) const {
    if (yields.empty()) yields.assign(8, double(self.seed()));
    self->food += yields[self.step() %% 8];
    self.observe(food, self->food);
  }
};
HALO_MODEL(Land, Cell)
"""
    % ("halo::Self<Cell> self" if CONTROL else "halo::lanes::Agents<Cell> auto& self")
)
wanted, got = reference(source, 1, seed=5), run(source, 1, seed=5)
if " error: " in got.error or got.code is None:
    no_case(got)
if got.code == 0:
    bug(
        f"a rule wrote to the model, and the run ended with exit 0 and food = {got.last('food')} "
        f"(the source means 500); the reference: {wanted}"
    )
ok(f"the run is stopped: {got}")
