"""A model that is defined in a test file of pytest, and has an `assert` in a rule, is refused as "edited
since Python loaded" it.

Promise: docs/python.md: `assert` is accepted, a class can be run from a script, and a refusal says what to
write
"""

import os
import subprocess
import sys
from pathlib import Path

from _common import COLONY, CONTROL, PACKAGE, Bug, main

TEST = """

def test_it_is_translated():
    from halosim.lang import translate

    translate(Colony)
"""


def case():
    guard = "if self.size <= 0:\n            raise ValueError('size')" if CONTROL else "assert self.size > 0"
    Path("test_colony.py").write_text(
        COLONY.replace("self.size += RATE", f"{guard}\n        self.size += RATE") + TEST
    )
    done = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", "--tb=short", "-p", "no:cacheprovider", "test_colony.py"],
        env=os.environ | {"PYTHONPATH": str(PACKAGE)},
        capture_output=True,
        text=True,
        timeout=300,
    )
    if "has been edited since Python loaded" in done.stdout:
        raise Bug("the file has not changed, and is refused as edited since Python loaded `step`")
    assert done.returncode == 0 or (not CONTROL and "ModelError" in done.stdout), done.stdout + done.stderr
    return "it is translated" if done.returncode == 0 else "it is refused for another reason"


main(case)
