"""A FirstState without ids numbers its kinds in alphabetical order, not as given, so links lead to other
agents.

Class: wrong answer
Promise: docs/import.md: "Without `id`, agents are numbered from 1", and "The same rules hold for both
  formats, and for Python's arrays and frames"
"""

from _common import CONTROL, PAIRS, Refused, bug, imported, main, ok, pd, started


def targets(agents):
    tags = dict(zip(agents.id, agents.tag, strict=False))
    return [tags[target] for target in agents.dropna(subset="target").sort_values("tag").target]


def case():
    kinds = {
        "Tumour": pd.DataFrame({"x": [1, 2], "y": 1, "tag": [1, 2]}),
        "Immune": pd.DataFrame({"x": [3, 4], "y": 1, "tag": [3, 4], "target": [2, 1]}),
    }
    if CONTROL:
        kinds = {kind: rows.assign(id=rows.tag) for kind, rows in kinds.items()}
    try:
        run = started(PAIRS, kinds)
    except Refused as error:
        assert not CONTROL, error
        return ok(f"refused: {error}")
    from_python = targets(pd.concat([run.agents(kind) for kind in kinds]))
    pd.concat([rows.assign(kind=kind) for kind, rows in kinds.items()]).to_csv("cells.csv", index=False)
    from_csv = targets(imported(PAIRS, "cells.csv"))
    if from_python == from_csv:
        return ok("the links lead to the same rows")
    return bug(f"the links lead to the rows {from_python} from Python, and to {from_csv} from CSV")


main(case)
