"""A rule declares a local in one case of a switch and uses it in the next; it does not start as zero, and
every layout gives other bits, with exit code 0.

Class: wrong answer
Promise: P82 ("Uninitialised locals are zero"), P1
"""

from _lib import CONTROL, children_must_start_as_zero

before, inside = ("Cell child;", "") if CONTROL else ("", "Cell child;")
children_must_start_as_zero(
    "",
    """%s
      switch (self.pick(2)) {
        case 0: %s child.size = 1; self.give_birth(child); break;
        case 1: child.size = 2; self.give_birth(child);
      }"""
    % (before, inside),
)
