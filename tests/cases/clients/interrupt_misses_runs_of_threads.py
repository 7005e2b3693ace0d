"""A script calls `halosim.run` in a pool of threads, and the user presses Ctrl-C; no run saves or stops, and
the script waits for their last step.

Class: hang
Promise: P191 ("Interrupting a cell, or leaving `with`, saves and stops"); P44 ("Ctrl-C saves")
Cause: Background starts the command in a session of its own, and only a KeyboardInterrupt passes the signal
  on, which only the main thread gets.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from _common import CONTROL, Bug, halo, main

PROGRAM = """
import signal, sys, halosim
from concurrent.futures import ThreadPoolExecutor
signal.signal(signal.SIGINT, signal.default_int_handler)

def trial(seed):
    return halosim.run("epidemic", seed=seed, steps=10**9, threads=1, dir="run", save_every=200)

if sys.argv[1] == "main":
    trial(1)
with ThreadPoolExecutor(2) as pool:
    list(pool.map(trial, [1]))
"""


def case():
    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM, "main" if CONTROL else "threads"],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        deadline = time.monotonic() + 120
        while "saved_step" not in halo("status", "run", "--json", check=False).stdout:
            assert python.poll() is None and time.monotonic() < deadline
            time.sleep(0.5)
        time.sleep(1)
        os.killpg(python.pid, signal.SIGINT)  # as a terminal and Jupyter do
        try:
            python.wait(30)
        except subprocess.TimeoutExpired:
            raise Bug("30 s after Ctrl-C the run and the script still go on") from None
        return "the run has stopped, and the script has ended"
    finally:
        halo("stop", "run", check=False)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)


main(case)
