"""A rule has a lazy static table made from constants alone, whose initialiser uses a name that an earlier
`const` local also has; the run fails, and says that the static uses a local.

Class: broken promise
Promise: docs/repeatable.md: "A `static` may still be initialised when it is first reached ... from constants,
  the model's members and the seed"
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        """const double x = self.position().x;
    static const auto table = [] {
      std::array<double, 21> values{};
      for (int i = 0; i <= 20; ++i) { const double NAME = 0.1 * i; values[i] = halo::exp(-NAME); }
      return values;
    }();
    self->value += table[int(x)];""".replace("NAME", "depth" if CONTROL else "x")
    ),
    2,
)
