"""Sound helper classes are refused with a compiler's error about a constructor's list that the user did not
write.

Class: wrongly refused
Promise: api.md: a model is a C++20 file
Cause: complete_constructor in src/model/unset_members.cpp spells a base again where a name has another
  meaning, and adds members to constructors that delegate.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

HELPERS = {
    "a constant called size": """constexpr std::size_t NAME = 4;
struct Helper : std::array<double, NAME> {
  Helper() { fill(1); }
  double get() const { return front(); }
};""".replace("NAME", "species" if CONTROL else "size"),
    "a recursive template": """template <int N> struct Series : Series<N - 1> {
  double term;
  explicit Series(double x) : Series<N - 1>(2 * x), term(x) {}
  Series() : %s(1.0) {}
  double get() const { return term; }
};
template <> struct Series<0> { explicit Series(double) {} };
using Helper = Series<3>;"""
    % ("Series" if CONTROL else "Series<N>"),
}
results = {
    name: run(colony("self->value += Helper().get();", before=helper), 1) for name, helper in HELPERS.items()
}
told = "; ".join(f"{name}: {result}" for name, result in results.items())
if any(result.code is None for result in results.values()):
    no_case(told)
(bug if any(result.code != 0 for result in results.values()) else ok)(told)
