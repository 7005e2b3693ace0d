"""A model that is defined in a pytest file, and has an `assert` in a rule, is refused as "edited since
Python loaded" it, though nothing was edited and no new loading helps.

Promise: docs/python.md accepts `assert`, and "A refusal names your line, and says what to write"
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from _common import CONTROL, FOLDER, HALO, ONE_CELL, bug, no_case, ok, write

write(
    "test_model.py",
    f"""
from halosim.lang import Agent, Model, ModelError, translate


class Cell(Agent):
    mass: float = 1.0

    def step(self):
        {"if self.mass <= 0: raise ValueError('no mass')" if CONTROL else "assert self.mass > 0"}
        self.observe(self.model.result, self.mass)

{ONE_CELL}

def test_it_translates():
    try:
        translate(Dish)
        print("VERDICT it is translated")
    except ModelError as error:
        print("VERDICT", *str(error).split())
""",
)
package = Path(shutil.which(HALO)).resolve().parents[1] / "lib/halo/python"
tested = subprocess.run(
    [sys.executable, "-B", "-m", "pytest", "-qs", "-p", "no:cacheprovider", "test_model.py"],
    cwd=FOLDER,
    env=os.environ | {"PYTHONPATH": str(package)},
    capture_output=True,
    text=True,
    timeout=200,
)
if "VERDICT " not in tested.stdout:
    no_case(f"pytest gave {(tested.stdout + tested.stderr)[-300:]}")
verdict = tested.stdout.partition("VERDICT ")[2].splitlines()[0].replace(f"{FOLDER}/", "")
(bug if "has been edited" in verdict and "assert" not in verdict else ok)(verdict)
