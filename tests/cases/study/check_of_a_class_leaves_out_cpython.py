"""`halosim.check` of a model's class reports agreement without having run CPython, and does not say that
it left it out.

Promise: python/README.md: `halosim.check` is `halo check`, and a model may be a class. docs/python.md and
docs/commands.md: that compares a model in Python with CPython. The call's own warning says that print()
acts in `halo check`
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, main


def case():
    import halosim

    Path("colony.py").write_text(COLONY)
    import colony

    report = halosim.check("colony.py" if CONTROL else colony.Colony, steps=2)
    if not (rows := [row for row in report.splitlines() if "CPython" in row]):
        raise Bug(f"the report's {len(report.splitlines())} rows all agree, and none is of CPython")
    return " ".join(rows[0].split())


main(case)
