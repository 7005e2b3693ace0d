"""`rows_of` follows the daughters of `read_swc`'s segments to wrong rows, with no error.

Class: wrong answer
Promise: rows_of: "the row of `agents` that has each of `ids`"; read_swc returns `Agents`, in which "an id is
  a row of two 64-bit numbers"
"""

from pathlib import Path

from _common import CONTROL, Bug, main


def case():
    import numpy as np

    import halosim

    Path("a.swc").write_text("1 1 0 0 0 5 -1\n2 3 1 0 0 1 1\n3 3 2 0 0 1 2\n4 3 3 1 0 1 3\n5 3 3 -1 0 1 3\n")
    _, segments = halosim.read_swc("a.swc")
    ids, daughters = segments["id"], segments["segment.daughters"]
    if CONTROL and ids.ndim == 1:
        ids, daughters = (np.stack([0 * low, low], axis=-1) for low in (ids, daughters))
    daughters = daughters.reshape(4, 2, *ids.shape[1:])
    truth = [
        [ids.tolist().index(id) if id in ids.tolist() else -1 for id in two] for two in daughters.tolist()
    ]
    try:
        rows = halosim.rows_of(daughters, {**segments, "id": ids}).tolist()
    except halosim.BadInput as error:
        return f"it is refused: {error}"
    if rows != truth:
        raise Bug(f"the daughters' rows are {rows}, and should be {truth}")
    return "the links lead to the right rows"


main(case)
