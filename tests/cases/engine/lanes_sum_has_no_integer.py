"""A rule on lanes calls `self.sum(...).integer()`, and does not compile.

Class: broken promise
Promise: docs/lanes.md: "These members of `self` work on lanes, as they do for one agent: ... `sum`,
  `sum_or_nan`"; docs/api.md gives a sum `integer()`
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        "self->value += self.sum(touching).integer();",
        members="halo::PairSum touching;",
        setup="""
    touching = world.pair_sum({.largest_term = 1});
    world.add_term(touching, [](const halo::Pair<Cell>&) { return 1; });""",
        self="halo::Self<Cell> self" if CONTROL else "halo::lanes::Agents<Cell> auto& self",
    ),
    2,
)
