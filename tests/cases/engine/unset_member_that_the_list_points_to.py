"""A helper class has an array and a cursor, and its constructor is `Litter() : next(cells) {}`; the array
stays unset, and children get the stack's old contents.

Class: wrong answer
Promise: P1; repeatable.md: "members that your constructors leave unset" start as zero
Cause: complete_constructor in src/model/unset_members.cpp leaves out every member that the list mentions.
"""

from _lib import CONTROL, children_must_start_as_zero

children_must_start_as_zero(
    """struct Litter {
  Cell cells[2];
  Cell* next;
  %s
  Litter& add(double size) { next++->size = size; return *this; }
};"""
    % ("Litter() { next = cells; }" if CONTROL else "Litter() : next(cells) {}"),
    "self.give_birth(Litter().add(1).add(2).cells[self.pick(2)]);",
)
