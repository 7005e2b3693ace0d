"""A helper class has `using Base = Aim;` and a constructor that lists only `Base(...)`; its members stay
unset, and children get the stack's old contents.

Class: wrong answer
Promise: P82, P1
"""

from _lib import CONTROL, children_must_start_as_zero

HELPER = """
struct Aim { halo::Vec3 way; explicit Aim(halo::Vec3 axis) : way(axis) {} };
struct Bud : Aim {
  using Base = Aim;
  Cell cell%s;
  explicit Bud(halo::Vec3 axis) : Base(axis) {}
  Bud& sized(double size) { cell.size = size; return *this; }
};"""

children_must_start_as_zero(
    HELPER % ("{}" if CONTROL else ""), "self.give_birth(Bud(self.random_direction()).sized(1).cell);"
)
