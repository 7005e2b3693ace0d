"""A model has a class with a constructor and a member `std::unique_ptr<double[]> values`; this valid C++ is
refused with a compiler's error about text that the user did not write.

Class: broken promise
Promise: docs/api.md: "A model is one C++20 file"; docs/repeatable.md lists all that is refused
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        "const Table table(4); self->value += table.values[1] + table.count;",
        before="""
#include <memory>
using Doubles = std::unique_ptr<double[]>;
struct Table {
  %s values;
  int count;
  explicit Table(int size) : count(size) { values = std::make_unique<double[]>(size); }
};"""
        % ("Doubles" if CONTROL else "std::unique_ptr<double[]>"),
    ),
    2,
)
