"""Columns of a first state that are DataArrays with the same labels in different orders are paired by place.

Class: wrong answer (0.2.0 has it too; the same case with Series has been mended, and is refused)
Promise: P166; halosim/labelled.py: each label "that could change a meaning is used or refused"; tables.md: "A
  DataArray is read by its labels"
"""

import xarray as xr
from _common import CONTROL, DISH, Refused, bug, main, ok, started


def case():
    x = xr.DataArray([1.0, 2, 3], {"id": [7, 8, 9]})
    level = xr.DataArray([30.0, 20, 10], {"id": [7, 8, 9]})
    columns = {"x": x, "y": x, "level": level.sortby(level)}
    try:
        cells = started(DISH, {"Cell": xr.Dataset(columns) if CONTROL else columns}).agents()
    except Refused:
        assert not CONTROL
        return ok("refused")
    got = [(int(row.id[3:], 16), row.x, row.level) for row in cells.itertuples()]
    if got != (right := [(7, 1, 30), (8, 2, 20), (9, 3, 10)]):
        return bug(f"(id, x, level) = {right} came in as {got}")
    return ok("paired by their labels")


main(case)
