"""Sound `switch` statements no longer compile, since a part of an expression or a label is taken for a
declaration and hoisted.

Class: wrongly refused (a regression: release 0.2.0 runs all three)
Promise: api.md: a model is a C++20 file; P76
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

RULES = {
    "a conditional": """const halo::Vec3 heading = self.random_direction();
    halo::Vec3 move;
    switch (self.pick(2)) {
      case 0: move = self->value > 1 ? halo::Vec3{} : %s; break;
      case 1: move = heading * speed * 2; break;
    }
    self.move_by(move);"""
    % ("(heading * speed)" if CONTROL else "heading * speed"),
    "a likely case": """switch (self.pick(3)) {
      %s case 0: break;
      case 1: self->value += 1; break;
    }"""
    % ("" if CONTROL else "[[likely]]"),
    "a mask": """const uint64_t genes = self.random_bits();
    switch (self.pick(2)) {
      case 0: self->value = %s & genes; break;
      case 1: self->value = genes >> 60; break;
    }"""
    % ("(uint64_t{0xff})" if CONTROL else "uint64_t{0xff}"),
}
results = {name: run(colony(rule, members="double speed = 0.1;"), 2) for name, rule in RULES.items()}
told = "; ".join(f"{name}: {result}" for name, result in results.items())
if any(result.code is None for result in results.values()):
    no_case(told)
(bug if any(result.code != 0 for result in results.values()) else ok)(told)
