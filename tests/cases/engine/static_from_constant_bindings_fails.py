"""A static is initialised from `const auto [low, high] = range;`, where `range` is a member of the model; the
run fails, and says that each node would have another value. With clang++ 14 it does not compile.

Class: broken promise
Promise: docs/repeatable.md: "A `static` may still be initialised when it is first reached ... from constants,
  the model's members and the seed"
Cause: constants_for in src/model/initialisation.cpp does not know structured bindings.
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        (
            "const auto low = range.first, high = range.second;"
            if CONTROL
            else "const auto [low, high] = range;"
        )
        + " static const double decades = halo::log10(high / low); self->value += decades;",
        members="std::pair<double, double> range{1, 100};",
    ),
    2,
)
