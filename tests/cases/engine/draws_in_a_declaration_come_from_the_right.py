"""In `const double wait = -halo::log(self.uniform()) + self.normal();` g++ makes the second draw first, with
no warning. The same expression in an assignment is evaluated from the left.

Class: wrong answer
Promise: P9; repeatable.md: "Operands and arguments are evaluated from left to right, with every compiler"
Cause: g++ folds the initialiser of a variable, here `-a + b` to `b - a`, before settle_function in
  share/halo/zeroing/gcc_plugin.cpp sees it. Of integers it also turns `a - (b - c)` and `10 - a + b` round.
"""

from _lib import CONTROL, colony, compilers_must_agree

DRAWS = "-halo::log(self.uniform()) + self.normal()"
compilers_must_agree(
    colony(f"self->value = {DRAWS};" if CONTROL else f"const double wait = {DRAWS}; self->value = wait;"), 2
)
