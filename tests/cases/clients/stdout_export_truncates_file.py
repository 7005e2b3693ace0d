"""`halo export ... --out /dev/stdout >> FILE` empties FILE first, so what the user had in it is lost, with
exit 0.

Class: lost data
Promise: P45 (no command overwrites a user's file unasked); docs/files.md: /dev/stdout is "written in place"
"""

import subprocess
from pathlib import Path

from _common import CONTROL, HALO, Bug, halo, main


def case():
    halo("run", "epidemic", "--seed", 1, "--steps", 5, "--threads", 1, "--dir", "run")
    own, lost = b"a line of earlier results\n" * 1000, []
    for format in ("observables", "csv", "stream"):
        Path("all.txt").write_bytes(own)
        command = [HALO, "export", "run", "--format", format, "--out", "/dev/stdout"]
        with open("all.txt", "ab") as file:
            done = subprocess.run(
                command, stdout=subprocess.PIPE if CONTROL else file, stderr=subprocess.PIPE, timeout=60
            )
            file.write(done.stdout or b"")
        now = Path("all.txt").read_bytes()
        if not now.startswith(own):
            lost.append(f"{format} (exit {done.returncode})")
        elif done.returncode != 0 or now == own:
            raise Bug(f"{format} was not appended: exit {done.returncode}, {done.stderr.decode()}")
    if lost:
        raise Bug(f"the file's 1,000 earlier lines are gone after appending {', '.join(lost)}")
    return "each export came after the file's earlier lines"


main(case)
