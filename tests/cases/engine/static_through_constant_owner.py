"""A static is initialised from an agent's draw that was written through a `const` unique_ptr; it is let
through, and runs differ with exit code 0.

Class: wrong answer (release 0.2.0 too)
Promise: P179, P1
"""

from _lib import CONTROL, colony, must_fail_or_agree

must_fail_or_agree(
    colony(
        """const auto draws = std::make_unique<double[]>(4);
    for (int i = 0; i < 4; ++i) draws[i] = self.uniform();
    %s const double mean = (draws[0] + draws[1] + draws[2] + draws[3]) / 4;
    self->value += mean;"""
        % ("" if CONTROL else "static"),
        before="#include <memory>",
    ),
    3,
    "total",
)
