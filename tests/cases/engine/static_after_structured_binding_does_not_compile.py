"""A rule has `const auto [x, y, z] = self.position();` and later any `static const auto`; the model does not
compile.

Class: wrongly refused (a regression: release 0.2.0 runs it)
Promise: repeatable.md: "A `static` may still be initialised when it is first reached"; api.md: a model is a
  C++20 file; P76
"""

from _lib import CONTROL, colony, must_run

PLACE = (
    "const double x = self.position().x, y = self.position().y, z = self.position().z;"
    if CONTROL
    else "const auto [x, y, z] = self.position();"
)
must_run(
    colony(
        PLACE
        + """
    static const auto decay = halo::exp(-0.1);
    self->value += decay * (x + y + z);"""
    ),
    3,
)
