"""A rule declares a sum in one case of a switch, and the next case has `sum = sum + x`; it does not start as
zero, and the run is wrong, with exit code 0.

Class: wrong answer
Promise: P82 ("Uninitialised locals are zero"), P9
Cause: may_read_unset in src/model/skipped_locals.cpp takes any statement that begins `sum =` for one that
  does not read `sum`.
"""

import shutil

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """for (auto other : self.neighbours()) self->value += halo::exp(other.distance());
    const double x = self.uniform();
    switch (self.pick(2)) {
      case 0: double sum; sum = x; self->value = sum != x; break;
      case 1: %s; self->value = sum != x; break;
    }"""
    % ("sum += x" if CONTROL else "sum = sum + x")
)
results = {name: run(source, 1, HALO_CXX=name) for name in ("g++", "clang++") if shutil.which(name)}
if all(result.code == 2 and " error: " not in result.error for result in results.values()) and not CONTROL:
    ok(f"it is refused: {results['g++']}")
if any(result.code != 0 for result in results.values()):
    no_case("; ".join(f"{name}: {result}" for name, result in results.items()))
wrong = {name: result.last("total") for name, result in results.items()}
told = "; ".join(f"with {name}, {count:g} sums did not start as zero" for name, count in wrong.items())
(bug if any(wrong.values()) else ok)(told)
