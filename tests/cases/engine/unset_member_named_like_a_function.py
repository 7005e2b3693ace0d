"""A helper class has a member `unit`, and its constructor's list calls halo::unit; the member stays unset,
and children get the stack's old contents.

Class: wrong answer
Promise: P82, P1; docs/repeatable.md: "Local variables start as zero, and so does memory from `new` and
  `malloc`, and members that your constructors leave unset". journal/initialisation.md does not list this form
  among those that are left.
"""

from _lib import CONTROL, children_must_start_as_zero

NAME = "cell" if CONTROL else "unit"
children_must_start_as_zero(
    (
        "struct Bud { halo::Vec3 way; Cell %s; explicit Bud(halo::Vec3 axis) : way(halo::unit(axis)) { "
        "%s.size = 1; } };"
    )
    % (NAME, NAME),
    "self.give_birth(Bud(self.random_direction()).%s);" % NAME,
)
