"""A field holds a 3 x 3 matrix, such as a cell's deformation gradient. It is given as a DataArray whose rows
and columns are both labelled x, y, z, or as a table with the columns (x, x), (x, y) and so on. All is in
order already, yet the agents get the transposed matrix, with no word.

Class: wrong answer (a regression)
Promise: P47, P166; labelled.py: each label "that could change a meaning is used or refused"
Cause: in_order_of_axes and with_axes_last in python/halosim/labelled.py move the first dimension or level
  that names axes to the end, though a later one names axes too.

In the control the rows are numbered.
"""

import numpy as np
import xarray as xr
from _common import CONTROL, Refused, bug, main, ok, pd, started

SOURCE = """#include <halo/halo.hpp>
struct Cell { std::array<halo::Vec3, 3> strain{}; HALO_PRIVATE(strain) };
struct Dish {
  void setup(halo::World& world) { world.size = {5, 5, 5}; }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dish, Cell)
"""
MATRIX = [[1, 2, 3], [4, 5, 6], [7, 8, 9]]


def case():
    labels = {"row": [0, 1, 2] if CONTROL else list("xyz"), "column": list("xyz")}
    forms = {
        "the DataArray": xr.DataArray([MATRIX], dims=["cell", *labels], coords=labels),
        "the table": pd.DataFrame([np.ravel(MATRIX)], columns=pd.MultiIndex.from_product(labels.values())),
    }
    wrong = []
    for name, strain in forms.items():
        try:
            run = started(SOURCE, {"Cell": {"position": [[1, 1, 1]], "strain": strain}})
        except Refused:
            continue
        if (got := run.arrays()["strain"].reshape(3, 3).tolist()) != MATRIX:
            wrong.append(f"{name} gives {got}")
    return bug(f"{' and '.join(wrong)}, not {MATRIX}") if wrong else ok("each is read rightly, or refused")


main(case)
