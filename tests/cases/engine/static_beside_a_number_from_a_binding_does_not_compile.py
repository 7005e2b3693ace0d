"""A rule computes `double x` from a structured binding, and later has a static in which the word `x` occurs,
as in `Vec3{.x = 1}`. With clang++ 14 the model does not compile.

Class: wrongly refused (a regression)
Promise: repeatable.md: "A `static` may still be initialised when it is first reached"; api.md: a model is a
  C++20 file
Cause: constants_for in src/model/initialisation.cpp copies the declaration of `x` into a lambda, and
  bindings_before misses the bindings in the head of a `for` or an `if`.
"""

import os

from _lib import CONTROL, colony, must_run

os.environ["HALO_CXX"] = "clang++"
must_run(
    colony(
        """for (const auto& [weight, level] : cues) {
      double NAME = weight * level;
      static const halo::Vec3 east{.x = 1};
      self->value += NAME * dot(east, self.position());
    }""".replace("NAME", "pull" if CONTROL else "x"),
        members="std::vector<std::pair<double, double>> cues{{1, 2}, {3, 4}};",
    ),
    2,
)
