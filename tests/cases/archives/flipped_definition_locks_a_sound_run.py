"""One bit flips in a local run's run.json, in its seed. Every saved step and the metadata are sound on two
nodes, but `verify`, `export`, `archive`, `status` and `resume` all refuse the folder, with a false cause and
advice that does not help. An empty run.json does no harm.

Promise: P14 (the last saved step stays readable), P15, P30 (damage is no bad input)
"""

import re
import shutil
from pathlib import Path

from _common import CONTROL, NoCase, attempt, main, must


def case():
    must("run", "epidemic", "--seed=1", "--steps=10", "--nodes=2", "--threads=1", "--dir=run")
    file = Path("run/run.json")
    text, count = re.subn(r'("seed": ?"?)1', r"\g<1>1" if CONTROL else r"\g<1>3", file.read_text())
    if count != 1:
        raise NoCase("run.json has no seed")
    file.write_text(text)
    shutil.copytree("run", "copy")  # as the refusal advises
    results = {
        "export": attempt("export", "run", "--format=csv", "--out=cells.csv"),
        "archive": attempt("archive", "run", "--out=archive"),
        "archive of a copy": attempt("archive", "copy", "--out=other"),
        "resume": attempt("resume", "run", "--steps=12", "--threads=1"),
    }
    refused = [name for name, result in results.items() if result.code != 0]
    if refused:
        return True, f"refused: {', '.join(refused)}: {results[refused[0]].why}"
    return False, "the run is read, and goes on"


main(case)
