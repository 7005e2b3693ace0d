"""A parameter or a table's column whose type is an IntEnum cannot be given that enum's own members from
Python.

Promise: docs/python.md: a parameter may be an `IntEnum`, a table is given as a DataFrame, and `interpret`
does the same as a run. `interpret` takes both of these
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, edit, main

TYPES = """from enum import IntEnum
from halosim.lang import Record, parameter
RATE = 0.5
class Drug(IntEnum):
    cisplatin = 0
    taxol = 1
class Dose(Record):
    drug: Drug
"""


def case():
    import pandas as pd

    import halosim

    Path("colony.py").write_text(COLONY)
    edit("colony.py", "RATE = 0.5", TYPES)
    edit(
        "colony.py",
        "[Cell]",
        "[Cell]\n    drug: Drug = parameter(Drug.cisplatin)\n    doses: list[Dose] = parameter([Dose()])",
    )
    edit(
        "colony.py",
        "self.model.total, self.size",
        "self.model.total, self.model.drug + self.model.doses[0].drug",
    )
    import colony

    halosim.describe(colony.Colony)
    taxol, refused = "taxol" if CONTROL else colony.Drug.taxol, []
    for parameters in ({"drug": taxol}, {"doses": pd.DataFrame({"drug": [taxol]})}):
        try:
            total = halosim.observe(
                colony.Colony, seed=1, steps=1, parameters=parameters, threads=1
            ).total.iloc[0]
            if total != 20:
                raise Bug(f"with {list(parameters)} the total is {total}, and not 20")
        except halosim.BadInput as error:
            refused.append(str(error))
    if refused:
        raise Bug("; ".join(refused))
    return "both runs have taxol"


main(case)
