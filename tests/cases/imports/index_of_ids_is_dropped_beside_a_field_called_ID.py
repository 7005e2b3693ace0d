"""A kind has a field `ID`, as PhysiCell's cells have. `run.agents().set_index("id")` is given as a first
state; the agents are numbered anew with no warning, and so draw other numbers. With links it is refused.

Class: wrong answer (a regression)
Promise: P47; python/README.md: "Of an index ..., `id`, `x`, `y`, `z` and the model's fields are read"
Cause: gives_id_or_axis in python/halosim/tables.py takes the column `ID` for the ids, and so drops the index.
  The command then reads that column as the field, which has just that name. other_labels_in in labelled.py
  likewise drops an index `v` beside a column `V`, though the model has both fields.
"""

from _common import CONTROL, Refused, bug, halosim, main, ok, started

SOURCE = """#include <halo/halo.hpp>
struct Cell { int NAME = 5; HALO_PRIVATE(NAME) };
struct Dish {
  void setup(halo::World& world) { world.size = {5, 5, 5}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, plot.random_position()); }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dish, Cell)
""".replace("NAME", "number" if CONTROL else "ID")


def case():
    cells = halosim.run(SOURCE, seed=1, steps=0, threads=1).agents()
    try:
        again = started(SOURCE, {"Cell": cells.set_index("id")}).agents()
    except Refused as refusal:
        return ok(f"it is refused: {refusal}")
    return (ok if again.equals(cells) else bug)(f"the agent {cells['id'][0]} comes back as {again['id'][0]}")


main(case)
