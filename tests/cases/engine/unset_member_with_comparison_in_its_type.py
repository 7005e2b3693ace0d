"""A helper class has a member `std::array<Cell, dimensions == 3 ? 4 : 2> cells`; it stays unset, and
children get the stack's old contents.

Class: wrong answer
Promise: P82, P1; docs/repeatable.md: "Local variables start as zero, and so does memory from `new` and
  `malloc`, and members that your constructors leave unset". journal/initialisation.md does not list this form
  among those that are left.
"""

from _lib import CONTROL, children_must_start_as_zero

children_must_start_as_zero(
    "constexpr int dimensions = 3;\n"
    "struct Bud { halo::Vec3 way; std::array<Cell, %s> cells; explicit Bud(halo::Vec3 axis) : "
    "way(axis) { cells[0].size = 1; } };" % ("dimensions + 1" if CONTROL else "dimensions == 3 ? 4 : 2"),
    "self.give_birth(Bud(self.random_direction()).cells[0]);",
)
