"""A pair term that captures `*this` initialises a static from a member of the model; the run fails and says
that a term was too large or NaN.

Class: broken promise
Promise: docs/repeatable.md: a static may be initialised "from constants, the model's members and the seed",
  and otherwise "The run then fails, with the line"
"""

from _lib import CONTROL, bug, model, no_case, ok, run

source = model(
    """
#include <halo/halo.hpp>
struct Cell { double signal = 0; HALO_PRIVATE(signal) };
struct Signals {
  double sigma = 0.5;
  halo::PairSum signal;
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    signal = world.pair_sum({.largest_term = 1});
    world.add_term(signal, [%s](const halo::Pair<Cell>& pair) {
      static const double steepness = 1 / (2 * sigma * sigma);
      return halo::exp(-steepness * pair.distance);
    });
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { self->signal += self.sum(signal).number; }
};
HALO_MODEL(Signals, Cell)
"""
    % ("this" if CONTROL else "*this")
)
got = run(source, 2)
if got.code in (2, None):
    no_case(got)
if got.code != 0 and "model.cpp:11" not in got.error:
    bug(f"every term is between 0 and 1, but the run gave {got}")
ok(f"it runs, or names the static: {got}")
