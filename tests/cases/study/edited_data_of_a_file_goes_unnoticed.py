"""A .py model reads a constant from SQLite, through numpy.memmap, or from a file that it writes if that is
missing. After an edit of the data, `resume` goes on with the old value and exit code 0.

Promise: python.md, "It also keeps the checksum of each file of data that a `.py` file opens as it is
loaded, so that an edit of that is noticed"; compiling.md, "`halo resume` and `--from` refuse until you say
what you mean"
"""

import contextlib
import sqlite3
from pathlib import Path

import numpy as np
from _common import COLONY, CONTROL, Bug, halo, main


def to_sqlite(rate):
    Path("rate.db").unlink(missing_ok=True)
    with contextlib.closing(sqlite3.connect("rate.db")) as base:
        base.executescript(f"create table rates(rate); insert into rates values({rate})")


def to_bytes(rate):
    np.array([rate]).tofile("rate.bin")


def to_text(rate):
    if CONTROL or rate != 0.5:
        Path("rate.txt").write_text(str(rate))


# The control also opens each file in the plain way, or only reads it.
FORMS = {
    "SQLite": (
        to_sqlite,
        "rate.db",
        "import sqlite3\n(RATE,) = sqlite3.connect('rate.db').execute('select rate from rates').fetchone()",
    ),
    "numpy.memmap": (
        to_bytes,
        "rate.bin",
        f"import numpy\nRATE = float(numpy.memmap('rate.bin', float{', mode=chr(114)' * CONTROL})[0])",
    ),
    "a file that is written if missing": (
        to_text,
        "rate.txt",
        "import pathlib\nFILE = pathlib.Path('rate.txt')\n"
        "if not FILE.exists():\n    FILE.write_text('0.5')\nRATE = float(FILE.read_text())",
    ),
}


def case():
    missed = []
    for number, (name, (store, file, reading)) in enumerate(FORMS.items()):
        store(0.5)
        text = COLONY.replace("RATE = 0.5", reading + f"\nopen({file!r}).close()" * CONTROL)
        Path("colony.py").write_text(text)
        halo("run", "colony.py", "--seed", 1, "--steps", 2, "--dir", f"run{number}", "--threads", 1)
        store(0.75)
        done = halo("resume", f"run{number}", "--steps", 4, check=False)
        assert done.returncode == 0 or f"{file} changed" in done.stderr, done.stderr
        missed += [name] * (done.returncode == 0)
    if missed:
        raise Bug(f"resume exits with 0 after an edit of the data in: {'; '.join(missed)}")
    return "each edit is noticed"


main(case)
