"""A rule on lanes has a check `when(value < 0, [] { exit(1); })` that no agent meets; the run ends before
its first step.

Class: wrongly refused (release 0.2.0 too)
Promise: P93; repeatable.md lets a model `abort` or `exit`; lanes.md: `when` is an `if`, and "a rule whose
  trace crashes" runs singly
"""

from _lib import CONTROL, colony, must_equal_reference

must_equal_reference(
    colony(
        """self->value += 1;
    self.when(self->value < 0, [&] { %s; });"""
        % ("std::abort()" if CONTROL else "std::exit(1)"),
        self="halo::lanes::Agents<Cell> auto& self",
    ),
    3,
)
