"""Under `ulimit -n 128`, `halo run --nodes 2` starts etcd anew for ever, and after Ctrl-C says "Saving, then
stopping" but does not stop.

Class: hang or crash
Promise: docs/commands.md, "Ctrl-C or SIGTERM saves the step that was reached, then stops", and "A command
  gives up when no coordinator has answered for ... 60"; P44
"""

import resource
import signal
import subprocess
import time
from pathlib import Path

from _limits import CONTROL, HALO, JUMPERS, main


def case():
    files = 1024 if CONTROL else 128
    with open("log", "w") as log:
        run = subprocess.Popen(
            [HALO, "run", *JUMPERS, "--steps=1000000000", "--nodes=2", "--threads=1", "--dir=run"],
            stdout=log,
            stderr=log,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (files, files)),
        )
    time.sleep(8)
    run.send_signal(signal.SIGTERM)
    try:
        return f"ok: it ended with {run.wait(70)}"
    except subprocess.TimeoutExpired:
        return f"BUG: still there 70 s after SIGTERM: {Path('log').read_text()[-200:]!r}"


main(case)
