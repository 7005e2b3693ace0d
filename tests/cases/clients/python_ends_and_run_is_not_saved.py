"""Python gets SIGTERM while `halosim.run` is at work, and the run dies without a save, so all steps since
the last one are lost.

Class: broken promise
Promise: halosim.start: "If Python exits first, it saves and stops"; P44
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from _common import CONTROL, Bug, main

PROGRAM = """
import signal, halosim
signal.signal(signal.SIGINT, signal.default_int_handler)
with halosim.start("epidemic", seed=1, steps=10**7, save_every=0, threads=1, dir="run",
                   parameters={"scale": 20}) as run:
    print("started", flush=True)
    run.wait()
"""


def case():
    import halosim

    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        assert python.stdout.readline()
        time.sleep(4)
        python.send_signal(signal.SIGINT if CONTROL else signal.SIGTERM)
        python.wait(60)
        for _ in range(60):
            if (status := halosim.open_run("run").status()).phase != "active":
                break
            time.sleep(0.5)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)
    if status.saved is None or status.saved.step == 0:
        raise Bug(f"after 4 s of steps the run is {status.phase}, and has saved nothing")
    return f"step {status.saved.step} is saved"


main(case)
