"""A rule has `static const Noise noise(self.seed());`; this valid C++ is refused with a compiler's error
about a function that the user did not declare.

Class: wrongly refused
Promise: docs/repeatable.md: "A `static` may still be initialised when it is first reached ... from constants,
  the model's members and the seed"
Cause: without_seed in src/model/initialisation.cpp makes it `noise(decltype(self.seed())())`, which declares
  a function.
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        "static const Noise noise%s; self->value = noise.at(self.position().x);"
        % ("{self.seed()}" if CONTROL else "(self.seed())"),
        before="""struct Noise {
  double phase;
  explicit Noise(uint64_t from) : phase(double(from)) {}
  double at(double x) const { return halo::sin(x + phase); }
};""",
    ),
    2,
)
