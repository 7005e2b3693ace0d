"""A rule declares a local at the top of a switch, before its first case; with clang++ it does not start as
zero, and the run differs from the reference, with exit code 0.

Class: wrong answer
Promise: P82, P1; repeatable.md: "Local variables start as zero, even if a `case` or a `goto` skips their
declaration"
Cause: clang++ emits no initialisation for a declaration that nothing reaches, as also after a `break` or a
`goto`. LlvmZeroing::zero_locals knows a variable only by the annotation of that initialisation.
"""

import os

from _lib import CONTROL, children_must_start_as_zero

os.environ["HALO_CXX"] = "clang++"
before, inside = ("Cell child;", "") if CONTROL else ("", "Cell child;")
children_must_start_as_zero(
    "",
    """%s
      switch (self.pick(2)) {
        %s
        case 0: child.size = 1; self.give_birth(child); break;
        case 1: child.size = 2; self.give_birth(child);
      }"""
    % (before, inside),
)
