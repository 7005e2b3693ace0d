"""A run goes on in the background, and the user interrupts a cell that has nothing to do with it; the run
stops with no word, and `wait()` then returns with an early step as its result.

Class: broken promise
Promise: P27 ("Nothing but an operator stops it"); halosim.start "returns while it goes on"
Cause: Background starts the command in Python's process group, to all of which a terminal and Jupyter send
SIGINT.
"""

import contextlib
import os
import signal
import subprocess
import sys

from _common import CONTROL, Bug, main

PROGRAM = """
import signal, time, halosim
signal.signal(signal.SIGINT, signal.default_int_handler)
run = halosim.start("epidemic", seed=1, steps=10**9, threads=1, dir="run", parameters={"scale": 20})
try:
    print("started", flush=True)
    time.sleep(100)  # other work
except KeyboardInterrupt:
    pass
for _ in range(20):
    time.sleep(0.25)
    if (phase := run.status().phase) != "active":
        break
print(phase)
"""


def case():
    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    try:
        assert python.stdout.readline()
        (os.kill if CONTROL else os.killpg)(python.pid, signal.SIGINT)
        phase = python.communicate(timeout=120)[0].strip()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)
    if phase == "stopped":
        raise Bug("an interrupt of time.sleep has stopped the run")
    assert phase == "active"
    return "the run goes on"


main(case)
