"""A column of links or whole numbers whose gaps are partly None and partly NaN, or are those of a sparse
column, is now refused.

Class: refusal of what worked (new: 0.2.0 takes all three)
Promise: P166, "missing fields get their defaults"; FirstState: "A value that is masked, None or pandas's NA
  is left out"
"""

import numpy as np
from _common import CONTROL, DISH, Refused, bug, main, ok, pd, started


def case():
    gap = None if CONTROL else np.nan
    columns = [("parent", pd.Series([None, 1, gap], dtype=object)), ("type", [None, 1, gap])]
    if not CONTROL:
        columns.append(("type", pd.arrays.SparseArray([np.nan, 1, np.nan])))
    refused = []
    for name, values in columns:
        try:
            started(DISH, {"Cell": {"x": [1, 2, 3], "y": [1, 2, 3], name: values}})
        except Refused as error:
            refused.append(str(error)[:110])
    return (
        bug(f"{len(refused)} of {len(columns)} refused: {refused}")
        if refused
        else ok("gaps got their defaults")
    )


main(case)
