"""A pair term captures a std::shared_ptr to a constant table, and only reads it; the run fails, and says
that the model changed shared memory.

Class: broken promise
Promise: P35; docs/repeatable.md: only "a call that writes there fails the run". The model copies no
  shared_ptr after `setup`.
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        "self->value = self.sum(push).number;",
        before="#include <memory>",
        members="halo::PairSum push;",
        setup="""
    const auto forces = std::make_shared<const std::vector<double>>(10, 0.5);
    push = world.pair_sum({.largest_term = 1});
    world.add_term(push, [%s](const halo::Pair<Cell>& pair) { return %s[int(9 * pair.distance)]; });"""
        % (("table = *forces", "table") if CONTROL else ("forces", "(*forces)")),
    ),
    2,
)
