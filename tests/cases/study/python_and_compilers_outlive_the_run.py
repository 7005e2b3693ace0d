"""If `halo run` is ended while it translates or compiles a model, its Python and its compilers go on
working.

Promise: P44, and docs/commands.md, "A local run": "No process outlives the command, even if it is killed"
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from _common import COLONY, CONTROL, HALO, Bug, main

SLOW = (
    'import pathlib, time\npathlib.Path("loading").touch()\ntime.sleep(120)  # as if it fitted its '
    "constants\n"
)


def descendants(pid):
    found = []
    for task in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in map(int, task.read_text().split()):
                found += [child, *descendants(child)]
    return found


def name_if_alive(pid):
    with contextlib.suppress(OSError):
        name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(") ")
        return name if rest[0] != "Z" else None


def case():
    Path("colony.py").write_text(COLONY if CONTROL else SLOW + COLONY)
    words = [
        HALO,
        "run",
        "colony.py",
        "--seed",
        "1",
        "--steps",
        "1000000000",
        "--threads",
        "1",
        "--dir",
        "run",
        "--json",
    ]
    with open("events", "w") as events:
        command = subprocess.Popen(words, stdout=events, start_new_session=True)
    children = []
    try:
        end = time.monotonic() + 500
        while not ('"progress"' in Path("events").read_text() if CONTROL else Path("loading").exists()):
            assert command.poll() is None and time.monotonic() < end
            time.sleep(0.1)
        children = descendants(command.pid)
        assert children
        command.terminate()
        command.wait(200)
        time.sleep(3)
        if left := list(filter(None, map(name_if_alive, children))):
            raise Bug(f"the command has ended with {command.returncode}, and these go on: {', '.join(left)}")
        return f"its {len(children)} processes have ended with it"
    finally:
        command.kill()
        for pid in filter(name_if_alive, children):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, 9)


main(case)
