"""A helper class has a constructor with a `requires` clause; its members stay unset, and children get the
stack's old contents.

Class: wrong answer
Promise: P82, P1
"""

from _lib import CONTROL, children_must_start_as_zero

HELPER = """
struct Bud {
  Cell cell%s;
  template <class T> explicit Bud(T) requires(sizeof(T) > 1) {}
  Bud& sized(double size) { cell.size = size; return *this; }
};"""

children_must_start_as_zero(
    HELPER % ("{}" if CONTROL else ""), "self.give_birth(Bud(self.random_direction()).sized(1).cell);"
)
