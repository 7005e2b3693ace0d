"""A run begins with an import; its founders' children die. Its export is imported for a second phase, whose
newborn get the ids of those dead children, so links to the dead lead to living strangers, with exit 0 and
no warning.

Class: wrong answer
Promise: P168 (no id comes twice, whatever is imported and with whatever seed), P83 (every link leads where it
  did); docs/api.md: an Id is an agent's name for life
"""

from _common import CONTROL, Refused, bug, halo, halosim, main, ok, write

SOURCE = """#include <halo/halo.hpp>
struct Stem { halo::Id firstborn; bool sees_firstborn = false; HALO_PRIVATE(firstborn, sees_firstborn) };
struct Bud { int age = 0; HALO_PRIVATE(age) };
struct Niche {
  void setup(halo::World& world) { world.size = {10, 10, 0}; }
  void step(halo::Self<Stem> self) const {
    self->sees_firstborn = bool(self.find<Bud>(self->firstborn));
    if (!self.every(10)) return;
    const halo::Id bud = self.give_birth(Bud{}, {0.1, 0, 0});
    if (!self->firstborn) self->firstborn = bud;
  }
  void step(halo::Self<Bud> self) const { if (++self->age == 5) self.die(); }
};
HALO_MODEL(Niche, Stem, Bud)
"""


def case():
    model = write("niche.cpp", SOURCE)
    write("stems.csv", "kind,x,y\nStem,2,2\nStem,5,5\nStem,8,8\n")
    halo("run", model, "--seed=1", "--steps=10", "--threads=1", "--dir=a", "--import=stems.csv")
    halo("export", "a", "--format=hdf5", "--out=end.h5")
    before = halosim.open_run("a")
    assert before.agents("Bud").empty and not before.agents("Stem").sees_firstborn.any()
    try:
        halo(
            "run",
            model,
            f"--seed={2 if CONTROL else 1}",
            "--steps=3",
            "--threads=1",
            "--dir=b",
            "--import=end.h5",
        )
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    after = halosim.open_run("b")
    again = set(after.agents("Bud").id) & set(before.agents("Stem").firstborn)
    if again:
        seen = after.agents("Stem").sees_firstborn.sum()
        return bug(
            f"{len(again)} newborn have the ids of dead agents, and {seen} stems find their dead firstborn"
        )
    return ok("the newborn have new ids")


main(case)
