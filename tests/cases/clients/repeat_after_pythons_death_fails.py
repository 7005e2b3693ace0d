"""Python is killed during `halosim.run`, and the script is started again at once; it follows the run that the
dead one is still saving, and raises RunFailed when that stops, instead of going on with it.

Class: broken promise
Promise: P191 (`run` goes on with an interrupted run); P27, P35. In a sweep such a run is NaN.
Cause: LocalRun::save_for_lost_reader stops the run as an operator does, and `reuse` (run_command.cpp) takes a
stop after its first look for one that is not its to undo.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from _common import CONTROL, HERE, Bug, halo, main

PROGRAM = """
import halosim
run = halosim.start("toil.so", seed=1, steps=8, threads=1, dir="run")
print("started", flush=True)
run.wait()
"""


def case():
    import halosim

    halo("compile", HERE / "toil.cpp", "--out", "toil.so")
    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        assert python.stdout.readline()
        python.kill()
        deadline = time.monotonic() + 120
        while CONTROL and halosim.open_run("run").status().phase == "active":
            assert time.monotonic() < deadline
            time.sleep(0.2)
        halosim.run("toil.so", seed=1, steps=8, threads=1, dir="run")
    except halosim.RunFailed as error:
        raise Bug(f"nobody stopped it, but: {error}") from None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)
        python.wait()
    return "the run is finished"


main(case)
