"""`interpret` reads a table otherwise than a run does: the text "false" is true, and other tables end in a
traceback.

Promise: docs/python.md: `interpret` "does the same from a script, and takes DataFrames and arrays", and
`halo check` sends a model with a table there. docs/tables.md: columns in any case, or an array
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, edit, main

TYPES = """from halosim.lang import Record, parameter
class Dose(Record):
    level: int
    given: bool
"""
RULE = """for dose in self.model.doses:
            if dose.given:
                self.size += dose.level"""


def case():
    import pandas as pd

    import halosim
    from halosim.lang import interpret

    Path("colony.py").write_text(COLONY)
    edit("colony.py", "RATE = 0.5", TYPES)
    edit("colony.py", "self.size += RATE", RULE)
    edit("colony.py", "[Cell]", "[Cell]\n    doses: list[Dose] = parameter([])")
    import colony

    plain = pd.DataFrame({"level": [2, 5], "given": [True, False]})
    tables = (
        {"plain": plain}
        if CONTROL
        else {
            "text": plain.assign(given=["true", "false"]),
            "capitals": plain.rename(columns=str.title),
            "index": plain.set_index("level"),
            "floats": plain.astype({"level": float}),
            "array": plain.to_numpy(int),
        }
    )
    differences = []
    for name, table in tables.items():
        job = {"seed": 1, "steps": 1, "parameters": {"doses": table}}
        run = halosim.observe(colony.Colony, threads=1, **job).total.iloc[0] / 20 - 1
        assert run == 2
        try:
            if (python := interpret(colony.Colony, **job).observed["total"][0] / 20 - 1) != run:
                differences.append(f"{name}: a dose of {python}, and not {run}")
        except halosim.BadInput:
            assert not CONTROL
        except Exception as error:
            differences.append(f"{name}: {type(error).__name__}")
    if differences:
        raise Bug("; ".join(differences))
    return "each table gives the run's dose, or is refused as bad input"


main(case)
