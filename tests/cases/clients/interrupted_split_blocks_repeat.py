"""`halo export --split` is interrupted; it dies of the signal and leaves its partial files, and the same
command is then refused.

Class: broken promise
Promise: P30 (no command dies of a signal). `halo archive` can be repeated after the same.
Cause: main_file_of_split (export_command.cpp) takes an export's own `.partial` files for the user's.
"""

import signal
import subprocess
from pathlib import Path

from _common import CONTROL, HALO, Bug, halo, main


def case():
    halo("run", "epidemic", "--seed=1", "--steps=0", "--set=scale=500", "--threads=2", "--dir=run")
    for attempt in range(20):
        out = Path(f"split{attempt}")
        words = ["export", "run", "--format=hdf5", "--split", "--threads=1", f"--out={out}"]
        if CONTROL:
            break
        with subprocess.Popen([HALO, *words], stderr=subprocess.DEVNULL) as export:
            while export.poll() is None and not any(out.glob("*.partial")):
                continue
            export.send_signal(signal.SIGTERM)
        if export.returncode != 0 and not (out / "all.h5").exists():
            break
    else:
        raise RuntimeError("each export ended before the signal")
    if (again := halo(*words, check=False)).returncode != 0:
        raise Bug(f"the same command ends with {again.returncode}: {again.stderr.strip()}")
    return "the export is written"


main(case)
