"""In `arms[self.pick(4)] = {self.normal(), self.normal(), 0};` g++ picks the arm first, and clang++ last.
Both exit with 0 and no warning.

Class: wrong answer
Promise: P9; repeatable.md: "with every compiler ... An assignment begins on the right, as C++ says"
Cause: g++ does not mark the call of a trivial `operator=` as one that begins on the right.
"""

from _lib import CONTROL, colony, compilers_must_agree

ARM, DRAWS = "arms[self.pick(4)]", "{self.normal(), self.normal(), 0}"
assignment = f"const halo::Vec3 drawn{DRAWS}; {ARM} = drawn;" if CONTROL else f"{ARM} = {DRAWS};"
compilers_must_agree(colony(f"std::array<halo::Vec3, 4> arms{{}}; {assignment} self->value += arms[0].x;"), 2)
