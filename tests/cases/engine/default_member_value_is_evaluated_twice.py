"""A plain struct has a default member value such as `int first = tickets.next() + 100;`, where `tickets` is
another member. If the struct is made as a temporary, g++ evaluates the left operand twice, so a counter or a
generator skips a turn. The run and the reference agree on the wrong number, with exit code 0.

Class: wrong answer (miscompiled, well-defined C++; a regression)
Promise: P9; api.md: a model is a C++20 file
Cause: order_operands in operand_order.hpp. save_expr returns an expression unchanged if it
  has a placeholder for the object, and the plug-in then puts it in both operands.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    "const Traits traits = traits_from(int(self.step())); self->value = traits.first - int(self.step());",
    before="""struct Tickets { int last; int next() { return ++last; } };
struct Traits { Tickets tickets; int first = %s; };
inline Traits traits_from(int start) { return Traits{.tickets = {start}}; }"""
    % ("100 + tickets.next()" if CONTROL else "tickets.next() + 100"),
)
result = run(source, 2, HALO_CXX="g++")
if result.code != 0:
    no_case(f"the run gave {result}")
each = result.last("total") / 600
(ok if each == 101 else bug)(f"each agent has {each:g}, where the source gives 101")
