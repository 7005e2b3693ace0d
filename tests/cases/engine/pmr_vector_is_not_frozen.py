"""A rule writes to a std::pmr::vector that is a member of the model; it is not stopped, and every layout
gives other bits, with exit code 0.

Class: wrong answer
Promise: P82 ("the model or their heap"), P1
"""

from _lib import CONTROL, bug, colony, no_case, ok, reference, run

source = colony(
    "self->value = visits[int(self.position().x)]++;",
    before="#include <memory_resource>",
    members="mutable %s<int> visits;" % ("std::vector" if CONTROL else "std::pmr::vector"),
    setup="visits.resize(21);",
)
results = {
    "the reference": reference(source, 3),
    "1 node": run(source, 3),
    "3 nodes": run(source, 3, nodes=3),
}
told = "; ".join(f"{name}: {str(result)[:140]}" for name, result in results.items())
if any(result.code is None or " error: " in result.error for result in results.values()):
    no_case(told)
if any(result.code == 0 for result in results.values()):
    bug("a rule wrote to the model's memory, and was not stopped: " + told)
ok(told)
