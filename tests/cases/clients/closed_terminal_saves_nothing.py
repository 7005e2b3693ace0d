"""The terminal closes, or a notebook's kernel is shut down or restarted, while Python has a run at work; the
run ends without a save, and all steps since the last one are lost.

Class: lost data
Promise: halosim.start: "If Python exits first, it saves and stops"; P44
Cause: the command is in Python's process group. A terminal sends that SIGHUP, which LocalRun does not catch.
ipykernel sends its children in that group SIGTERM again and again, which counts as a second Ctrl-C. The
kernel here is a stand-in with the delays of ipykernel's `_progressively_terminate_all_children`.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from _common import CONTROL, HERE, Bug, events, halo, main

PROGRAM = """
import contextlib, os, pathlib, signal, sys, time, halosim
signal.signal(signal.SIGHUP, signal.SIG_DFL)
run = halosim.start("toil.so", seed=1, steps=10**6, save_every=0, threads=1, dir=sys.argv[1])
print("started", flush=True)
if sys.stdin.readline() == "shut down":
    for delay in (0.01, 0.03, 0.1, 0.3, 1, 3):
        for child in map(int, pathlib.Path("/proc/thread-self/children").read_text().split()):
            with contextlib.suppress(ProcessLookupError):
                if os.getpgid(child) == os.getpgid(0):
                    os.kill(child, signal.SIGTERM)
        time.sleep(delay)
"""


def record(folder):
    return events(halo("status", folder, "--json"))[0]["runs"][0]


def wait_until(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def loses_steps(form):
    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM, form],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        assert python.stdout.readline()
        wait_until(lambda: int(record(form).get("step", 0)) > 0)
        if form == "terminal" and not CONTROL:
            os.killpg(python.pid, signal.SIGHUP)
        python.communicate(b"shut down" if form == "kernel" and not CONTROL else b"", timeout=120)
        wait_until(lambda: record(form)["phase"] != "RUN_ACTIVE")
        return int(record(form).get("saved_step", 0)) == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)
        halo("stop", form, "--now", check=False)


def case():
    halo("compile", HERE / "toil.cpp", "--out", "toil.so")
    if lost := [form for form in ("terminal", "kernel") if loses_steps(form)]:
        raise Bug(f"nothing is saved at the end of the {' or of the '.join(lost)}")
    return "each run saved the step that it had reached"


main(case)
