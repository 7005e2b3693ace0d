"""A class template has a plain base, and its constructor is defined outside the class; the base's members
stay unset, and children get the stack's old contents.

Class: wrong answer
Promise: P1; repeatable.md: "members that your constructors leave unset" start as zero
Cause: zero_unset_members in src/model/unset_members.cpp forgets all bases of such a constructor.
"""

from _lib import CONTROL, children_must_start_as_zero

BODY = "{ cell.size = size * N; }"
children_must_start_as_zero(
    """struct Blank { Cell cell; };
template <int N> struct Bud : Blank { explicit Bud(double size)%s };
%s"""
    % ((BODY, "") if CONTROL else (";", "template <int N> Bud<N>::Bud(double size) " + BODY)),
    "self.give_birth(Bud<2>(self->size).cell);",
)
