"""In `arms[self.pick(4)] = {self.normal(), self.normal(), 0};` g++ picks the arm first, and clang++ last. Both
exit with 0 and no warning. It is the same with `= self.chance(p) ? self.random_direction() : halo::Vec3{}`.

Class: wrong answer
Promise: P9; repeatable.md: "with every compiler ... An assignment begins on the right, as C++ says"
Cause: for a struct whose assignment is trivial, g++ 12 evaluates the items of a braced list, or a conditional,
  only after the left side. order_operands in share/halo/zeroing/gcc_plugin.cpp leaves assignments alone.
"""

from _lib import CONTROL, colony, compilers_must_agree

ARM, DRAWS = "arms[self.pick(4)]", "{self.normal(), self.normal(), 0}"
assignment = f"const halo::Vec3 drawn{DRAWS}; {ARM} = drawn;" if CONTROL else f"{ARM} = {DRAWS};"
compilers_must_agree(colony(f"std::array<halo::Vec3, 4> arms{{}}; {assignment} self->value += arms[0].x;"), 2)
