"""A run of release 1c83617 began with an import of plain rows, whose stored first state is now damaged. Its
last step is sound, but `halo resume` gives it a salt, and so other bits, with a warning that wrongly says
that it began with another run's agents.

Class: wrong answer
Promise: P16 (damage is never served as data), P76, P5
"""

import os
import subprocess
from pathlib import Path

from _jobs import CONTROL, JUMPERS, Process, halo, main, need


def case():
    old = Path(os.environ["HALO_RELEASES"], "1c83617/build/bin/halo")
    rows = [f"{x + 0.5},{y + 0.5},{z + 0.5}" for x in range(10) for y in range(10) for z in range(10)]
    Path("cells.csv").write_text("\n".join(["x,y,z", *rows, ""]))
    Process(old, "run", *JUMPERS, "--import=cells.csv", "--steps=20", "--threads=1", "--dir=sound").finish()
    subprocess.run(["cp", "-a", "sound", "harmed"], check=True)
    files = list(Path("harmed").glob("nodes/*/vault/*/0-*.piece"))
    need(files, "the folder has no imported state")
    for file in [] if CONTROL else files:
        content = bytearray(file.read_bytes())
        content[len(content) // 2] ^= 1
        file.write_bytes(content)
    (right,) = halo("resume", "sound", "--steps=40", "--threads=1", "--json").events("done")
    resume = halo("resume", "harmed", "--steps=40", "--threads=1", "--json", code=None)
    if resume.code != 0 and not CONTROL and resume.told() <= 20:
        return f"ok: refused: {resume.last_words}"
    (got,) = resume.events("done")
    if got["digest"] == right["digest"]:
        return "ok: the same bits"
    return (
        f"BUG: step 20 is sound, yet step 40 is {got['digest']}, and {right['digest']} without the "
        f"damage; exit 0"
    )


main(case)
