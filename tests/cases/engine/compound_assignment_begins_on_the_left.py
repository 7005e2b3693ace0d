"""In `counts[next++] += next;` g++ reads the right side after the increment, and clang++ before it, as C++17
says. The run and the reference agree on the wrong number, with exit code 0. No draw is needed.

Class: wrong answer
Promise: P9; repeatable.md: "with every compiler ... An assignment begins on the right, as C++ says"
Cause: g++ 12 evaluates the right side of `+=` first only if that has effects itself, and order_operands in
  share/halo/zeroing/gcc_plugin.cpp leaves assignments alone.
"""

from _lib import CONTROL, colony, compilers_must_agree

addition = "counts[next] += next; ++next;" if CONTROL else "counts[next++] += next;"
compilers_must_agree(
    colony(f"std::array<int, 4> counts{{}}; int next = self.pick(3); {addition} self->value = counts[1];"), 2
)
