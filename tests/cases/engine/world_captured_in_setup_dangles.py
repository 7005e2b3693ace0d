"""A grid's `initial` (or a term) is a lambda `[&]` that reads `world.size`; halo has destroyed that World
before it calls the lambda, so results are wrong, with exit code 0.

Class: wrong answer
Promise: P1, P8. No page says that the World which `setup` is given ends before the functions that are stored
  in it.
"""

from _lib import CONTROL, bug, colony, no_case, ok, reference, run

CAPTURE, SIDE = ("side = world.size.x", "side") if CONTROL else ("&", "world.size.x")
source = colony(
    "self->value = self.concentration(food);",
    members="halo::Grid food;",
    setup="""
    food = world.grid({.name = "food", .voxels = 10,
                       .initial = [%s](halo::Vec3 at) { return at.x < %s / 2 ? 1.0 : 0.0; }});"""
    % (CAPTURE, SIDE),
)
results = {
    "the reference": reference(source, 1),
    "1 node": run(source, 1),
    "3 nodes": run(source, 1, nodes=3),
}
if all(result.code == 2 and " error: " not in result.error for result in results.values()) and not CONTROL:
    ok(f"it is refused: {results['1 node']}")
told = "; ".join(
    f"{name}: {result}" + (f", total = {result.last('total'):.1f}" if result.code == 0 else "")
    for name, result in results.items()
)
if any(result.code in (2, None) for result in results.values()):
    no_case(told)
if len({result.digest for result in results.values()}) != 1 or any(
    result.code != 0 or not 250 < result.last("total") < 350 for result in results.values()
):
    bug("half of the 600 cells stand in food, but " + told)
ok(told)
