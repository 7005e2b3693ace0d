"""A model's file has gzip unpack its data into a temporary folder, and reads that. Python removes the
folder as it ends, and halo then refuses the model, as it cannot read that file. 0.4.0 ran it.

Promise: python.md, "Globals are constants, with the values that they have when the model is
translated. So they can be computed with any package"
"""

import gzip
from pathlib import Path

from _common import COLONY, CONTROL, Bug, halo, last_line, main

READING = f"""import pathlib, shutil, subprocess, tempfile
FOLDER = tempfile.TemporaryDirectory()
subprocess.run(["gzip", "-d", shutil.copy("rate.gz", FOLDER.name)], check=True)
RATE = float(pathlib.Path(FOLDER.name, "rate").read_text())
{"FOLDER.cleanup()" * CONTROL}"""


def case():
    Path("rate.gz").write_bytes(gzip.compress(b"0.5"))
    Path("colony.py").write_text(COLONY.replace("RATE = 0.5", READING))
    done = halo("observe", "colony.py", "--seed", 1, "--steps", 1, "--threads", 1, check=False)
    if "cannot read" in done.stderr:
        raise Bug(last_line(done.stderr))
    assert done.returncode == 0 and float(last_line(done.stdout).split(",")[-1]) == 30, done.stderr
    return "the model runs"


main(case)
