"""The usual formula for two substances that bind tightly has its rates called 150 times as often as the
same text as any C++.

Promise: docs/cells.md: "A formula costs up to twice as much as any C++".
"""

from _lib import CONTROL, bug, model, no_case, ok, run

source = model(
    """
#include <halo/ode.hpp>
struct Cell { double calls = 0; HALO_PRIVATE(calls) };
struct Binding {
  halo::Observable as_formula, as_any;
  void setup(halo::World& world) {
    world.size = {10, 10, 10};
    as_formula = world.sum("as_formula"), as_any = world.sum("as_any");
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const double first = self.uniform(0.5, 2), kd = %s;
    int calls = 0;
    const auto formula = [&](const auto& levels, auto& change) {
      ++calls;
      const auto& [a, b] = levels;  // totals; both are made at 1, and their complex decays
      const auto sum = a + b + kd;
      const auto complex = (sum - halo::lanes::sqrt(sum * sum - 4 * a * b)) / 2;
      change = {1 - complex, 1 - complex};
    };
    std::array one{first, first}, other = one;
    halo::integrate(one, 5, formula);
    self.observe(as_formula, std::exchange(calls, 0));
    halo::integrate(other, 5, [&](const auto& levels) {
      std::array<double, 2> change{};
      formula(levels, change);
      return change;
    });
    self.observe(as_any, calls);
  }
};
HALO_MODEL(Binding, Cell)
"""
    % ("10" if CONTROL else "1e-6")
)
got = run(source, 1)
if got.code != 0:
    no_case(f"the run gave {got}")
formula, any_cpp = got.last("as_formula") / 100, got.last("as_any") / 100
# Calls are counted, since they do not depend on the machine. One with ranges costs more than one with
# numbers.
(bug if formula > 4 * any_cpp else ok)(
    f"a call of integrate asks the formula {formula:.0f} times, and the same rates as any C++ "
    f"{any_cpp:.0f} times"
)
