"""A helper class fills an array while it initialises an earlier member or base; halo then clears the array,
and the run and the reference compute with zeros, with exit code 0.

Class: wrong answer
Promise: P8; api.md: a model is a C++20 file; repeatable.md zeroes only what constructors "leave unset"
Cause: complete_constructor in src/model/unset_members.cpp adds `weights()` or `Store()` to the list, unless
  that list itself names the member. Both compilers, by themselves, keep the values.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run


def in_order(first, second, between=" "):
    return between.join((second, first) if CONTROL else (first, second))


HELPERS = """
struct ByMethod {
  %s
  ByMethod() : norm(fill()) {}
  double fill() { for (double& weight : weights) weight = 1; return 4; }
};
struct ByDefault {
  %s
  ByDefault() {}
  static double fill(double* to) { std::fill_n(to, 4, 10); return 40; }
};
struct View { double* data; explicit View(double* to) : data(to) { std::fill_n(to, 4, 100); } };
struct Store { double room[4]; };
struct ByBase : %s { ByBase() : View(room) {} };
""" % (
    in_order("double norm;", "double weights[4];"),
    in_order("double norm = fill(weights);", "double weights[4];"),
    in_order("View", "Store", ", "),
)
RULE = "ByMethod a; ByDefault b; ByBase c; self->value = a.weights[1] + b.weights[1] + c.data[1];"
result = run(colony(RULE, before=HELPERS), 1)
if result.code == 2 and " error: " not in result.error and not CONTROL:
    ok(f"it is refused: {result}")
if result.code != 0:
    no_case(f"the run gave {result}")
each = result.last("total") / 600
(ok if each == 111 else bug)(f"each agent read {each:g}, where the constructors had stored 1 + 10 + 100")
