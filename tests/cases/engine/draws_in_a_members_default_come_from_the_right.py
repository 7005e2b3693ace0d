"""A plain struct has the member `double wait = -halo::log(random.uniform()) + random.normal();`, and a rule
makes one. g++ makes the second draw first, with no warning. The struct is in no array.

Class: wrong answer
Promise: P9; repeatable.md: "Operands and arguments are evaluated from left to right, with every compiler"
Cause: g++ folds `-a + b` to `b - a`, and gives all calls in a copy of a default value the place at which it
  is used. So restore_written_order in operand_order.hpp finds them sorted.
"""

from _lib import CONTROL, colony, compilers_must_agree

FIRST = "halo::log(random.uniform())" if CONTROL else "-halo::log(random.uniform())"
compilers_must_agree(
    colony(
        "const Traits traits{self}; self->value = traits.wait;",
        before=f"struct Traits {{ halo::Random& random; double wait = {FIRST} + random.normal(); }};",
    ),
    2,
)
