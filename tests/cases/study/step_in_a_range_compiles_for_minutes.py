"""`self.model.steps in range(1440, 14400)` is translated to one comparison for each number, and compiles
for minutes in silence.

Promise: docs/python.md accepts `range` and `in`, and gives 9 s of processor time from an edit to the first
step. What cannot be translated is to be refused, with what to write
"""

import resource
import subprocess
from pathlib import Path

from _common import COLONY, CONTROL, HALO, Bug, last_line, main

MOST_S = 45


def case():
    test = "1440 <= self.model.steps < 14400" if CONTROL else "self.model.steps in range(1440, 14400)"
    Path("colony.py").write_text(
        COLONY.replace("self.size += RATE", f"if {test}:\n            self.size += RATE")
    )
    done = subprocess.run(
        [HALO, "observe", "colony.py", "--seed", "1", "--steps", "1", "--threads", "1"],
        capture_output=True,
        text=True,
        timeout=800,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CPU, (MOST_S, MOST_S)),
    )
    used = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    if done.returncode != 0 and used >= MOST_S:
        raise Bug(f"the compiler had not finished after {used:.0f} s of processor time")
    assert done.returncode == 0 or (not CONTROL and 'colony.py", line' in done.stderr), done.stderr
    return f"it ends with {done.returncode} after {used:.0f} s of processor time {last_line(done.stderr)}"


main(case)
