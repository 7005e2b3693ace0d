"""A helper class has `Bud::Bud() = default;` outside the class; the members of a temporary stay unset, and
children get the stack's old contents.

Class: wrong answer
Promise: P82, P1; docs/repeatable.md: "Local variables start as zero, and so does memory from `new` and
  `malloc`, and members that your constructors leave unset". journal/initialisation.md does not list this form
  among those that are left.
"""

from _lib import CONTROL, children_must_start_as_zero

children_must_start_as_zero(
    "struct Bud { Cell cell; Bud(); Bud& sized(double size) { cell.size = size; return *this; } };\n"
    "Bud::Bud() %s" % ("{}" if CONTROL else "= default;"),
    "self.give_birth(Bud().sized(1).cell);",
)
