"""A sweep whose Python process gets SIGINT does not return until the runs that have begun are finished,
however long they take.

Class: hang or crash
Promise: python/README.md, of `run`, `wait` and `sweep`: "Interrupting a cell saves the run, and running the
  cell again goes on with it"
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from _common import CONTROL, Bug, main

CALL = (
    "run('epidemic', seed=1, dir='runs/a', "
    if CONTROL
    else "sweep('epidemic', seeds=range(4), at_once=2, dir='runs', "
)
PROGRAM = f"""
import signal, halosim
signal.signal(signal.SIGINT, signal.default_int_handler)
halosim.{CALL} steps=10**7, threads=1, parameters={{"scale": 20}})
"""


def case():
    python = subprocess.Popen(
        [sys.executable, "-B", "-c", PROGRAM],
        env={**os.environ, "PYTHONPATH": sys.path[0]},
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        for _ in range(120):
            if list(Path().glob("runs/*/run.json")):
                break
            time.sleep(0.5)
        time.sleep(3)
        assert python.poll() is None
        python.send_signal(signal.SIGINT)
        python.wait(25)
    except subprocess.TimeoutExpired:
        raise Bug("25 s after the interrupt the sweep has not returned") from None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(python.pid, signal.SIGKILL)
        time.sleep(1)
    return "the interrupt has ended it"


main(case)
