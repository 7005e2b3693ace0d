"""A user adds a state to an enum and imports an HDF5 export, as archives.md advises for an extended model;
every `ill` agent becomes `exposed`, with no warning, and the run counts as a continuation.

Class: wrong answer
Promise: P166 (names match in any order), P189, P7. The export's provenance has the enum's names.
"""

from _common import CONTROL, Refused, bug, halo, imported, main, ok, write

SOURCE = """#include <halo/halo.hpp>
enum class Health : uint8_t { STATES };
struct Person { Health health = Health::well; HALO_PRIVATE(health) };
struct Town {
  void setup(halo::World& world) { world.size = {10, 10, 0}; }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Person{Health::ill}, plot.random_position());
  }
  void step(halo::Self<Person> self) const { self.move_by(self.jitter(1)); }
};
HALO_MODEL(Town, Person)
"""


def case():
    first = write("first.cpp", SOURCE.replace("STATES", "well, ill"))
    second = write(
        "second.cpp", SOURCE.replace("STATES", "well, ill, exposed" if CONTROL else "well, exposed, ill")
    )
    halo("run", first, "--seed=1", "--steps=3", "--threads=1", "--dir=a")
    halo("export", "a", "--format=hdf5", "--out=town.h5")
    try:
        people = imported(second, "town.h5", "--from-step=3", steps=3)
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    if (people.health != "ill").any():
        return bug(
            f"20 ill agents are now {people.health.value_counts().to_dict()}; warned: "
            f"{'Warning' in people.attrs['said']}"
        )
    return ok("all are still ill")


main(case)
