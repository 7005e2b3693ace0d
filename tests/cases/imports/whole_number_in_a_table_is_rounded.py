"""A table's 64-bit column has 2^53 + 1, which is beyond its range; the run takes 2^53, with exit code 0.
`--set` refuses the same number.

Class: wrong answer
Promise: P30 (bad input is refused and named); P89
Cause: read_text_table in src/output/import/dataset_files.cpp rounds each cell to a double before the column's
  range, which ends at 2^53, is checked.
"""

from _common import CONTROL, Refused, bug, halosim, main, ok, pd, started

BARCODE = 2**53 + (-1 if CONTROL else 1)
SOURCE = """#include <halo/halo.hpp>
struct Cell { uint64_t barcode = 0; HALO_PRIVATE(barcode) };
struct Dish {
  std::vector<Cell> clones;
  void parameters(halo::Parameters& p) { p.add("clones", clones, {{"barcode", &Cell::barcode}}, "to seed"); }
  void setup(halo::World& world) { world.size = {5, 5, 0}; }
  void step(halo::Self<Cell> self) const { *self = clones.at(0); }
};
HALO_MODEL(Dish, Cell)
"""


def case():
    halosim.describe(SOURCE)
    clones = pd.DataFrame({"barcode": [BARCODE]})
    try:
        run = started(SOURCE, {"Cell": {"x": [1], "y": [1]}}, steps=1, clones=clones)
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    got = int(run.arrays()["barcode"][0])
    return ok("the number is kept") if got == BARCODE else bug(f"{BARCODE} has become {got}")


main(case)
