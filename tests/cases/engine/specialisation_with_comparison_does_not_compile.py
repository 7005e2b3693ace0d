"""A model specialises a class for `std::enable_if_t<N >= 3>`, and gives it a static member; this valid C++
is refused with a compiler's error about text that the user did not write.

Class: broken promise
Promise: docs/api.md: "A model is one C++20 file"; docs/repeatable.md lists all that is refused
"""

from _lib import CONTROL, colony, must_run

must_run(
    colony(
        "self->value += Cube<3>::faces;",
        before="""
template <int N, class = void> struct Cube { static const int faces = 4; };
template <int N> struct Cube<N, std::enable_if_t<%s>> { static const int faces = 6; };"""
        % ("(N >= 3)" if CONTROL else "N >= 3"),
    ),
    2,
)
