"""If `rates` divides a NumPy constant by a variable that fades, the run's bits are not Python's, with exit
code 0.

Promise: docs/python.md: "A translated run has the bits that Python itself would give, or it is refused, or
it fails"; it accepts "Constants of `float64`"
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from _common import CONTROL, FOLDER, HALO, bug, gene, is_refused_by_line, no_case, ok, run

source = gene(
    1.0,
    "1 / (1 + HALF / signal)",
    f"import numpy as np\n\nHALF = np.array([0.001, 0.5]){'.tolist()' if CONTROL else ''}[0]",
)
result = run(source, 40)
if not CONTROL and (
    is_refused_by_line(result, source) or (result.code == 1 and f"{source.name}:" in result.error)
):
    ok(f"it names the line: {result}")
if result.code != 0:
    no_case(f"the run gave {result}")
package = Path(shutil.which(HALO)).resolve().parents[1] / "lib/halo/python"
asked = (
    "from halosim.lang import interpret; from model import Dish; print(repr(float(interpret(Dish, "
    "seed=1, steps=40).observed['result'][-1])))"
)
python = subprocess.run(
    [sys.executable, "-B", "-c", asked],
    cwd=FOLDER,
    env=os.environ | {"PYTHONPATH": str(package), "HALO": HALO},
    capture_output=True,
    text=True,
    timeout=400,
)
if python.returncode != 0:
    no_case(f"CPython gave {python.stderr[-300:]}")
got, wanted = result.observables["result"][-1], float(python.stdout)
(ok if got == wanted else bug)(
    f"the run exits with 0, and the protein is {got!r} after 40 steps; Python gives {wanted!r}"
)
