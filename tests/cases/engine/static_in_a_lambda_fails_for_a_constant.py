"""A static in a lambda is initialised from a `constexpr` table of the function round it; the run fails, and
says that each node would have another value.

Class: broken promise
Promise: docs/repeatable.md: "A `static` may still be initialised when it is first reached ... from constants,
  the model's members and the seed"
Cause: constants_for in src/model/initialisation.cpp looks no farther out than the lambda's body.
"""

from _lib import CONTROL, colony, must_run

STATIC = "static const double decay = halo::exp(-rates[1]);"
must_run(
    colony(
        """constexpr std::array<double, 3> rates{0.1, 0.2, 0.3};
    %s
    self->value = self.neighbours().sum([&](auto other) { %s return decay * other.distance(); });"""
        % ((STATIC, "") if CONTROL else ("", STATIC))
    ),
    2,
)
