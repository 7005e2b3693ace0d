"""A constant switches a term off, as in `const double size = self.uniform() + (self.chance(0.1) && mutates);`
or `+ noise * self.pick(3)` with a `noise` of 0. g++ then makes the second draw first, with no warning.

Class: wrong answer
Promise: P9; repeatable.md: "Operands and arguments are evaluated from left to right, with every compiler"
Cause: g++ folds the initialiser to `(second draw, first draw + 0)`. restore_written_order in
  operand_order.hpp looks for terms only under unary and binary operators, not under a comma.
"""

from _lib import CONTROL, colony, compilers_must_agree

compilers_must_agree(
    colony(
        "const double size = self.uniform() + noise * int(self.pick(3)); self->value = size;",
        members=f"static constexpr int noise = {int(CONTROL)};",
    ),
    2,
)
