"""Ctrl-C ends `run.wait()`, and a second later the program calls `run.stop()` or ends; the save that was
under way is given up, and all steps since the last one are lost, with no error.

Class: lost data
Promise: P27, P44, P191; Run.stop "saves the step that the run has reached"; halosim.start: "If Python exits
first, it saves and stops"
Cause: a terminal and a notebook send SIGINT to the whole process group, so the command begins to save.
Background.end then sends SIGTERM, which LocalRun::interrupt takes for a second Ctrl-C after 500 ms. Two calls
of `end` from two threads do the same, with no Ctrl-C at all.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from _common import CONTROL, HERE, Bug, events, halo, main

PROGRAM = """
import signal, sys, threading, time, halosim
signal.signal(signal.SIGINT, signal.default_int_handler)
form, pause = sys.argv[1], float(sys.argv[2])
run = halosim.start("toil.so", seed=1, steps=10**6, save_every=0, threads=1, dir=form)
print("started", flush=True)
if form == "threads":
    with run:
        sys.stdin.readline()
        threading.Thread(target=run.stop).start()
        time.sleep(pause)
else:
    try:
        run.wait()
    except KeyboardInterrupt:
        time.sleep(pause)  # as for a plot of what there is
        if form == "stop":
            run.stop()
"""


def step_reached(folder):
    return int(events(halo("status", folder, "--json"))[0]["runs"][0].get("step", 0))


def loses_steps(form):
    import halosim

    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM, form, "0" if CONTROL else "1"],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        assert python.stdout.readline()
        deadline = time.monotonic() + 120
        while step_reached(form) < 1:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        if form != "threads":
            os.killpg(python.pid, signal.SIGINT)
        python.communicate(b"\n", timeout=120)
        assert python.returncode == 0
        saved = halosim.open_run(form).status().saved
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)
    return saved is None or saved.step == 0


def case():
    halo("compile", HERE / "toil.cpp", "--out", "toil.so")
    forms = {
        "stop": "Ctrl-C and then stop()",
        "exit": "Ctrl-C and then the program's end",
        "threads": "stop() in a thread and then the end of `with`",
    }
    if lost := [text for form, text in forms.items() if loses_steps(form)]:
        raise Bug(f"no step is saved, and no error raised, after: {'; '.join(lost)}")
    return "each run saved the step that it had reached"


main(case)
