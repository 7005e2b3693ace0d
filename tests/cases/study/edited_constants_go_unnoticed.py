"""After an edit of the file from which a Python model imports its constants, `--from` silently goes on
with the old values.

Promise: docs/compiling.md, "The stored model": if one of a run's files has been edited, `halo resume` and
`--from` refuse until you say what you mean. docs/python.md: a run stores the Python
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, edit, halo, last_line, main


def case():
    Path("settings.py").write_text("RATE = 0.5\n")
    Path("colony.py").write_text(
        COLONY if CONTROL else COLONY.replace("RATE = 0.5", "from settings import RATE")
    )
    halo("run", "colony.py", "--seed", 1, "--steps", 10, "--threads", 1, "--dir", "origin")
    edit("colony.py" if CONTROL else "settings.py", "RATE = 0.5", "RATE = 0.05")
    done = halo("run", "--from", "origin", "--steps", 20, "--threads", 1, "--dir", "treated", check=False)
    if done.returncode == 2:
        return f"it is refused: {last_line(done.stderr)}"
    assert done.returncode == 0, done.stderr
    halo("export", "treated", "--format", "observables", "--out", "series.csv")
    size = float(last_line(Path("series.csv").read_text()).split(",")[-1]) / 20
    raise Bug(f"it exits with 0, and cells have the size {size}; the old rate gives 11, and the new one 6.5")


main(case)
