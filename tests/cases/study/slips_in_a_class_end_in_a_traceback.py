"""Some plain slips in a Python model's declarations end in a TypeError or a RecursionError that names no
line.

Promise: P104: a refusal of the translator names the Python line. P47: bad input raises BadInput
"""

import importlib
from pathlib import Path

from _common import COLONY, CONTROL, Bug, main

KINDS, SIZE = "    kinds = [Cell]", "    size: float = 1.0"
SLIPS = [
    (KINDS, 'treated: bool = parameter(True, "whether it gets the drug")'),
    (KINDS, "rate: float = parameter(0.1, 0, None)"),
    (SIZE, 'partner: "Cell"'),
]


def case():
    import halosim
    from halosim.lang import translate

    errors = []
    for number, (after, line) in enumerate(
        [(KINDS, "rate: float = parameter(2, 0, 1)")] if CONTROL else SLIPS
    ):
        text = "from halosim.lang import parameter\n" + COLONY.replace(after, f"{after}\n    {line}")
        Path(f"colony{number}.py").write_text(text)
        importlib.invalidate_caches()
        try:
            translate(importlib.import_module(f"colony{number}").Colony)
        except halosim.BadInput as error:
            if line not in str(error):
                errors.append(f"`{line}` is refused without its line")
        except Exception as error:
            errors.append(f"`{line}` raises {type(error).__name__}")
    if errors:
        raise Bug("; ".join(errors))
    return "each is accepted, or refused with its line"


main(case)
