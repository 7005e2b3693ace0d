"""to_sonata writes a sparse column of numbers as uint8: 300 becomes 44, and 0.5 becomes 0.

Class: wrong answer (new: 0.2.0 writes them rightly). Seen with the pandas of build/venv; later ones were not
  tried.
Promise: P47; a value must not change silently on the way out
"""

import h5py
import pandas as pd
from _common import CONTROL, Bug, main


def case():
    import halosim

    ids, values = [f"id_{number:032x}" for number in (1, 2)], {"reads": [300, 0], "level": [0.5, 2.5]}
    columns = values if CONTROL else {name: pd.arrays.SparseArray(column) for name, column in values.items()}
    halosim.Connectome.of(
        pd.DataFrame({"id": ids, **columns}), pd.DataFrame({"pre": ids[:1], "post": ids[1:]})
    ).to_sonata("out")
    with h5py.File("out/nodes.h5") as file:
        got = {name: file["nodes/neurons/0"][name][...].tolist() for name in values}
    if got != values:
        raise Bug(f"{values} were written as {got}")
    return "the numbers are kept"


main(case)
