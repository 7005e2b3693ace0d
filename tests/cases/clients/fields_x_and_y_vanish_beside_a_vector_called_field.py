"""A kind has the variables `x` and `y`, and a vector `field`. Its CSV export and `run.agents()` lack both
variables, with exit code 0: the columns field.x and field.y have the vector's numbers.

Class: wrong answer (an export that is not whole)
Promise: P28; P47; files.md: a field with the name of one of the first columns "is called `field.NAME`"
Cause: src/output/tables/table.cpp renames the field without asking whether another has that column. The CSV
  writer and frame_of in python/halosim/tables.py then take the two for one.
"""

import csv
from pathlib import Path

from _common import CONTROL, Bug, halo, main

SOURCE = """#include <halo/halo.hpp>
struct Cell { double x = 11, y = 22; halo::Vec3 NAME{7, 8, 9}; HALO_PRIVATE(x, y, NAME) };
struct Dish {
  void setup(halo::World& world) { world.size = {5, 5, 5}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, plot.random_position()); }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dish, Cell)
"""


def case():
    import halosim

    Path("dish.cpp").write_text(SOURCE.replace("NAME", "force" if CONTROL else "field"))
    halo("run", "dish.cpp", "--seed=1", "--steps=1", "--threads=1", "--dir=run")
    halo("export", "run", "--format=csv", "--out=cells.csv")
    rows = {
        "the CSV file": next(csv.DictReader(Path("cells.csv").read_text().splitlines())),
        "run.agents()": halosim.open_run("run").agents().iloc[0].to_dict(),
    }
    for name, row in rows.items():
        numbers = {float(value) for column, value in row.items() if column not in ("kind", "id")}
        if missing := {7, 8, 9, 11, 22} - numbers:
            raise Bug(f"{name} lacks the values {sorted(missing)}; its columns are {', '.join(row)}")
    return "every field is there"


main(case)
