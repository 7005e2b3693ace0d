"""A table is given again with its columns in another order, or with remarks that the model ignores; the run
counts as another, and its folder is refused.

Class: broken promise
Promise: P191; tables.md: "Two runs are the same if their tables and images are"
Cause: a table's hash is that of the file's cells, and not of the rows that the model is given.
"""

import pandas as pd
from _common import CONTROL, PROBE, bug, main, ok

import halosim


def run(hours):
    state = halosim.FirstState({"Probe": {"position": [[1, 1, 1]]}})
    halosim.run(PROBE, seed=1, steps=1, threads=1, dir="run", first_state=state, parameters={"hours": hours})


def case():
    hours = pd.DataFrame({"oxygen": [1, 2], "glucose": [3, 4]})
    run(hours)
    forms = {
        "another order": hours[["glucose", "oxygen"]],
        "another case": hours.rename(columns=str.title),
        "remarks": hours.assign(remarks="checked"),
    }
    refused = []
    for form, table in forms.items():
        try:
            run(hours.astype(float) if CONTROL else table)
        except halosim.BadInput:
            refused.append(form)
    return bug(f"it is another run with: {', '.join(refused)}") if refused else ok("it is the same run")


main(case)
