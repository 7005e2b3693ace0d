"""A rule on lanes catches the exception of a `secrete` with an infinite amount; the reference goes on, but
the run fails.

Class: broken promise
Promise: P93; docs/semantics.md: "A rule or a term that is written for lanes means what it does for one agent"
"""

from _lib import CONTROL, bug, colony, no_case, ok, reference, run

source = colony(
    """try {
      self.secrete(food, 1 / self->value);  // infinite in the first step
    } catch (const std::exception&) {}
    self->value += 1;""",
    members="halo::Grid food;",
    setup='food = world.grid({.name = "food", .voxels = 10});',
    self="halo::Self<Cell> self" if CONTROL else "halo::lanes::Agents<Cell> auto& self",
)
wanted, got = reference(source, 3), run(source, 3)
if wanted.code in (2, None) or got.code is None:
    no_case(f"{wanted}; {got}")
if (wanted.code, wanted.digest) != (got.code, got.digest):
    bug(f"the run gave {got}; the reference {wanted}")
ok(f"the run and the reference gave {got}")
