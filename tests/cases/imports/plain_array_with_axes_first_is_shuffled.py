"""A field is a plain array of numbers, not of vectors: the last two values of x, then those of y and of z. It
is given in just that order, as a DataArray with the dimensions cell, axis and lag. The agents get the numbers
in another order, with no word, while the same array without its labels is read rightly.

Class: wrong answer (a regression)
Promise: P47, P166
Cause: in_order_of_axes in python/halosim/labelled.py moves a dimension that names axes to the end, as an
  array of vectors needs. It does not know the field's type, and the command is not told of the move.

The control gives the array's `values`.
"""

import xarray as xr
from _common import CONTROL, Refused, bug, main, ok, started

SOURCE = """#include <halo/halo.hpp>
struct Cell { std::array<double, 6> past{}; HALO_PRIVATE(past) };
struct Dish {
  void setup(halo::World& world) { world.size = {5, 5, 5}; }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dish, Cell)
"""


def case():
    past = xr.DataArray(
        [[[1, 2], [3, 4], [5, 6]]], dims=["cell", "axis", "lag"], coords={"axis": list("xyz")}
    )
    try:
        run = started(SOURCE, {"Cell": {"position": [[1, 1, 1]], "past": past.values if CONTROL else past}})
    except Refused as refusal:
        return ok(f"it is refused: {refusal}")
    got = run.arrays()["past"].ravel().tolist()
    return (ok if got == [1, 2, 3, 4, 5, 6] else bug)(f"the numbers 1 to 6 arrive as {got}")


main(case)
