"""A pair term is an object with a mutable random generator; its writes are not stopped, and every layout
gives other bits, with exit code 0.

Class: wrong answer
Promise: P82, P1; docs/repeatable.md: members, "`mutable` or not, a lambda's captures" are read-only
"""

from _lib import CONTROL, colony, must_fail_or_agree

must_fail_or_agree(
    colony(
        "self->value = self.sum(noise).number;",
        members="halo::PairSum noise;",
        before="""
#include <random>
struct Noise {
  mutable std::minstd_rand generator;
  double operator()(const halo::Pair<Cell>&) const { return %s() %% 100 / 100.0; }
};"""
        % ("std::minstd_rand(generator)" if CONTROL else "generator"),
        setup="noise = world.pair_sum({.largest_term = 1}); world.add_term(noise, Noise{});",
    ),
    2,
    "total",
)
