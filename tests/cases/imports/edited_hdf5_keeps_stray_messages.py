"""Agents are taken out of an HDF5 export, as for a wound; the import refuses it for the messages to them,
also with --as-is. The same edit of a CSV export is taken.

Class: broken promise
Promise: P166 (CSV and HDF5 follow one set of rules); docs/import.md: "Agents that you take out of an export
  lose the messages to them"
"""

import h5py
from _common import CONTROL, HERE, Refused, bug, halo, imported, main, ok, pd, write


def case():
    model = HERE / "post.cpp"
    write("first.csv", "x,y\n5,5\n6,6\n")
    write("first.messages.csv", "to,from,sequence,amount,potency\n1,2,0,5,1\n2,1,0,7,1\n")
    halo("run", model, "--seed=1", "--steps=0", "--threads=1", "--dir=a", "--import=first.csv")
    name = "cells.csv" if CONTROL else "cells.h5"
    halo("export", "a", "--format", "csv" if CONTROL else "hdf5", "--out", name)
    if CONTROL:
        pd.read_csv(name).query("x > 5").to_csv(name, index=False)
    else:
        with h5py.File(name, "r+") as file:
            cells = file["agents/Cell"]
            stays = cells["position"][:, 0] > 5
            for field in list(cells):
                values = cells[field][:][stays]
                del cells[field]
                cells[field] = values
    try:
        got = imported(model, name, "--as-is", steps=1).got.tolist()
    except Refused as refusal:
        return bug(f"refused: {refusal}")
    return (
        ok("the message to the agent that is gone is dropped") if got == [7] else bug(f"the cell got {got}")
    )


main(case)
