"""A static is initialised from the agent in the head of a `for`, by a lambda that is marked `constexpr`, or
by a `call_once` that is returned; each node keeps its first caller's value, with exit code 0.

Class: wrong answer
Promise: P1; repeatable.md: if a static's initialiser uses the agent, "the run then fails, with the line"
Cause: check_declaration and check_call_once in src/model/initialisation.cpp pass over these three forms.
"""

from _lib import CONTROL, bug, colony, no_case, ok, reference, run

RULES = {
    "for": "for (static const double cap = self.uniform(); self->value < cap;) self->value += 0.001;",
    "constexpr": """const double x = self.position().x;
    static const double first = [&]() constexpr { return 2 * x; }();
    self->value = first;""",
    "call_once": """static std::once_flag flag;
    static double first;
    const auto once = [](auto fill) { return std::call_once(flag, fill); };
    once([&] { first = self.position().x; });
    self->value = first;""",
}
if CONTROL:
    RULES = {"plain": "static const double cap = self.uniform(); self->value = cap;"}
wrong, told = False, []
for name, rule in RULES.items():
    source = colony(rule, before="#include <mutex>")
    wanted, got = reference(source, 1), run(source, 1, nodes=3)
    told.append(f"{name}: the run gave {got}, the reference {wanted}")
    if got.code is None or wanted.code is None or " error: " in got.error:
        no_case(told[-1])
    wrong |= got.code == 0 and got.digest != wanted.digest
(bug if wrong else ok)("; ".join(told))
