"""A CSV export refuses to replace an untouched export of the first two releases: "is not as an export wrote
it".

Class: refusal of what worked (new: 0.2.0 replaces it)
Promise: docs/files.md: "It replaces those of an earlier export with the same --out"
"""

import os
import subprocess

from _common import CONTROL, Bug, halo, main


def case():
    old = f"{os.environ['HALO_RELEASES']}/{'3a395005' if CONTROL else '1c83617'}/build/bin/halo"
    export = ["export", "run", "--format", "csv", "--out", "t.csv"]
    for words in (
        [
            "run",
            "cortex",
            "--set",
            "scale=0.02",
            "--seed",
            "1",
            "--steps",
            "10",
            "--threads",
            "2",
            "--dir",
            "run",
        ],
        export,
    ):
        subprocess.run([old, *words], check=True, capture_output=True, timeout=150)
    if (done := halo(*export, check=False)).returncode != 0:
        raise Bug(done.stderr.strip())
    return "the earlier export was replaced"


main(case)
