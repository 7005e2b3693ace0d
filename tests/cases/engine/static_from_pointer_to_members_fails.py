"""A sound static is computed from the model's members by way of `const double* data = weights.data();`; the
run fails.

Class: wrongly refused (a regression: release 0.2.0 runs it)
Promise: repeatable.md: a static may be initialised "from constants, the model's members and the seed"; P76
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        """const double* %s data = weights.data();
    static const double sum = std::accumulate(data, data + 3, 0.0);
    self->value += sum;"""
        % ("const" if CONTROL else ""),
        before="#include <numeric>",
        members="std::vector<double> weights{1, 2, 3};",
    ),
    3,
)
