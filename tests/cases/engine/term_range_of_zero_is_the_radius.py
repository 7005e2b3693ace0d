"""A model passes a parameter as a term's range, and the user sets it to 0 to turn the term off; the term
then acts over the whole radius, with exit code 0.

Class: wrong answer
Promise: P8; docs/semantics.md: one value from each neighbour "within the term's range"; docs/api.md: "`range`
  is the radius if left out". No page gives 0 a meaning.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    "self->value = self.sum(touching).number - double(self.neighbours(reach).size());",
    members="""
  double reach = 0.5;
  halo::PairSum touching;
  void parameters(halo::Parameters& parameters) { parameters.add("reach", reach, {0, 2}, "of the term"); }""",
    setup="""
    world.radius = 2;
    touching = world.pair_sum({.largest_term = 1});
    world.add_term(touching, [](const halo::Pair<Cell>&) { return 1; }, reach);""",
)
reach = 0.001 if CONTROL else 0
got = run(source, 1, "--set", f"reach={reach}")
if got.code == 2 and "range" in got.error and " error: " not in got.error and not CONTROL:
    ok(f"it is refused: {got}")
if got.code != 0:
    no_case(got)
if got.last("total") != 0:
    bug(
        f"with a range of {reach}, the sums have {got.last('total'):.0f} more terms than there are "
        f"neighbours within that range"
    )
ok(f"with a range of {reach}, each neighbour within it gave one term")
