"""A Python model's file that also calls `halosim.run` on itself starts Python and halo inside each other
without end.

Promise: P47 (bad input raises BadInput). The README's model and its script, which runs "outbreak.py", make
such a file when they are put together
"""

import os
import subprocess
import sys
from pathlib import Path

from _common import COLONY, CONTROL, PACKAGE, Bug, last_line, main

DEEPEST = 6
COUNTER = f"""import os, pathlib, sys
os.environ["DEPTH"] = str(depth := int(os.environ.get("DEPTH", 0)) + 1)
pathlib.Path(f"depth{{depth}}").touch()
if depth == {DEEPEST}:
    sys.exit("deep enough")
"""
CALL = 'halosim.run("colony.py", seed=1, steps=2, threads=1)'


def case():
    import halosim  # noqa: F401 (the case needs its libraries)

    guard = 'if __name__ == "__main__":\n    ' if CONTROL else ""
    Path("colony.py").write_text(f"{COUNTER}{COLONY}\n\nimport halosim\n{guard}{CALL}\n")
    env = os.environ | {"PYTHONPATH": str(PACKAGE)}
    done = subprocess.run([sys.executable, "colony.py"], env=env, capture_output=True, text=True, timeout=600)
    depth = len(list(Path().glob("depth*")))
    if depth == DEEPEST:
        raise Bug(f"the file was loaded {depth} times inside itself, and only its own counter ended that")
    assert depth > 0 and (done.returncode == 0 or not CONTROL), done.stderr
    return f"it ends at the depth {depth}, with exit code {done.returncode} {last_line(done.stderr)}"


main(case)
