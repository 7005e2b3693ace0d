"""`halo job --cluster-only --json` prints a sentence on standard output, and no event.

Class: broken promise
Promise: P30 (--json prints one documented object a line)
"""

import json
import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, main, start_job, wait_for


def case():
    job = start_job(*((*JUMPERS, ENDLESS) if CONTROL else ["--cluster-only"]))
    wait_for("the cluster", lambda: list(Path("results").rglob("RESCUE.txt")))
    time.sleep(5)
    job.signal().finish(None)
    for line in job.output.splitlines():
        try:
            json.loads(line)["event"]
        except ValueError:
            return f"BUG: with --json, standard output has the line {line[:30]!r}..."
    return "ok: every line is an event"


main(case)
