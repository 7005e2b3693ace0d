"""A script has its model, runs it, and is then given a line that branches the run. `halosim.run` returns
the earlier run as the same model, and `branch` refuses that very run as an edited one, however often the
script is started. 0.4.0 ran such a script.

Promise: P7; python.md, "Two models are the same if their translations are, whatever the names of
their files and their comments"
"""

import subprocess
import sys
from pathlib import Path

from _common import COLONY, CONTROL, PACKAGE, Bug, last_line, main

FIRST = f"""import sys
sys.path.insert(0, {str(PACKAGE)!r})
{COLONY}
import halosim
run = halosim.run(Colony, seed=1, steps=3, threads=1)
"""
SECOND = FIRST + "print(run.branch(steps=6, threads=1).observables().total.iloc[-1])\n"


def start(text):
    Path("study.py").write_text(text)
    return subprocess.run([sys.executable, "study.py"], capture_output=True, text=True, timeout=600)


def case():
    first = start(SECOND if CONTROL else FIRST)
    assert first.returncode == 0, first.stderr
    second = start(SECOND)
    if "changed after the run began" in second.stderr:
        raise Bug(f"the script cannot branch the run that it has just been given: {last_line(second.stderr)}")
    assert second.returncode == 0 and float(second.stdout) == 80, second.stderr
    return "the extended script branches its run"


main(case)
