"""A .py model reads a constant with h5py. After an edit of that file, `resume` goes on with the old value.

Promise: P77, "an edited source is never silently ignored"
"""

from pathlib import Path

import h5py
from _common import COLONY, CONTROL, Bug, halo, main


def store(rate):
    with h5py.File("rate.h5", "w") as file:
        file["rate"] = rate


def case():
    store(0.5)
    file = "open('rate.h5', 'rb')" if CONTROL else "'rate.h5'"
    reading = f"import h5py\nRATE = float(h5py.File({file})['rate'][()])"
    Path("colony.py").write_text(COLONY.replace("RATE = 0.5", reading))
    halo("run", "colony.py", "--seed", 1, "--steps", 2, "--dir", "run", "--threads", 1)
    store(0.75)
    done = halo("resume", "run", "--steps", 4, check=False)
    if done.returncode == 0:
        raise Bug("resume goes on with the old rate, and says nothing")
    assert "rate.h5 changed" in done.stderr, done.stderr
    return "the edit is named"


main(case)
