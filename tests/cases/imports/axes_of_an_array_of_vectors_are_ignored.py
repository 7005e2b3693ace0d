"""A field of two vectors is given as what `pivot` makes of a long table, with the columns (x, 0), (x, 1),
(y, 0) and so on, or as a DataArray whose last dimension is labelled z, y, x. The labels are ignored, and the
axes are mixed up, with no word. A single vector with such labels is read rightly.

Class: wrong answer
Promise: P46 (a bad import is refused), P166; labelled.py: each label "that could change a meaning is used or
  refused"
Cause: in_order_of_axes in python/halosim/labelled.py passes over columns of two levels, and arrays of three
  dimensions. It also takes the columns 0.x, 1.x, 0.y by place.
"""

import xarray as xr
from _common import CONTROL, HERE, Refused, bug, main, ok, pd, started

ENDS = [[1, 2, 3], [4, 5, 6]]


def case():
    long = pd.DataFrame(ENDS, columns=list("xyz")).assign(cell=0, end=[0, 1])
    table = long.pivot(index="cell", columns="end")
    array = xr.DataArray([ENDS], dims=["cell", "end", "axis"], coords={"axis": list("xyz")})
    forms = {
        "the pivoted table": table.sort_index(axis=1, level="end") if CONTROL else table,
        "the DataArray": array if CONTROL else array.sel(axis=list("zyx")),
    }
    wrong = []
    for name, ends in forms.items():
        try:
            run = started(HERE / "tagged.cpp", {"Cell": {"x": [1], "y": [1], "ends": ends}})
        except Refused:
            continue
        if (got := run.arrays()["ends"].reshape(2, 3).tolist()) != ENDS:
            wrong.append(f"{name} gives {got}")
    return bug(f"{' and '.join(wrong)}, not {ENDS}") if wrong else ok("each is read rightly, or refused")


main(case)
