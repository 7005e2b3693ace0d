"""In an SWC file that is rooted at a dendrite's tip, read_swc makes that tip the cell body, and the soma a
segment.

Class: wrong answer
Promise: docs/import.md: read_swc "joins a cell body's points into one ball"
"""

import warnings

import numpy as np
from _common import CONTROL, bug, halosim, main, ok, write

FROM_TIP = "1 3 0 0 0 0.25 -1\n2 3 6 0 0 0.25 1\n3 1 12 0 0 3 2\n4 2 18 0 0 0.25 3\n"
FROM_SOMA = "1 1 12 0 0 3 -1\n2 3 6 0 0 0.25 1\n3 3 0 0 0 0.25 2\n4 2 18 0 0 0.25 1\n"


def case():
    with warnings.catch_warnings(record=True) as warned:
        try:
            somata, segments = halosim.read_swc(write("neuron.swc", FROM_SOMA if CONTROL else FROM_TIP))
        except halosim.BadInput as error:
            assert not CONTROL, error
            return ok(f"refused: {error}")
    places, diameters = somata["position"].tolist(), somata["soma.diameter"].tolist()
    if (places == [[12, 0, 0]] and diameters == [6]) or any(
        "neuron.swc" in str(one.message) for one in warned
    ):
        return ok("the cell body is the file's soma, or there is a warning")
    stray = np.sum(segments["segment.type"] == 1)
    return bug(
        f"cell bodies at {places}, {diameters} wide, for one at [12, 0, 0], 6 wide; {stray} "
        f"segments of type 1"
    )


main(case)
