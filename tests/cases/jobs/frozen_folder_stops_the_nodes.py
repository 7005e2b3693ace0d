"""The file server of a job's results takes no write for a while, and meanwhile a node dies; the others hang
on their logs, that one is not started again, and the run stands still.

Class: hang or crash
Promise: P31; cluster.md: a job whose folder fails "warns, steps on, and keeps trying"
"""

import os
import signal
import subprocess
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    HERE,
    latest,
    main,
    paced,
    processes,
    send,
    start_job,
    stored,
    wait_for,
    within,
)


def case():
    library, frozen = Path("frozen.so").absolute(), Path("frozen").absolute()
    subprocess.run(["cc", "-shared", "-fPIC", HERE / "frozen_folder.c", "-o", library], check=True)
    sanitizer = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    env = {"LD_PRELOAD": str(library), "FROZEN": str(frozen), "ASAN_OPTIONS": sanitizer}
    job = start_job(*paced(20), ENDLESS, "--save-every=20", "--nodes=3", **env)
    wait_for("an archive", latest)
    if not CONTROL:
        frozen.touch()
    earlier = set(processes("node"))
    send(signal.SIGKILL, "node", machines=["127.0.0.3"])
    before = stored()
    if not within(90, lambda: stored() > before + 100 and set(processes("node")) - earlier):
        return f"BUG: the run is at step {stored()}, 90 s after {before}, with {len(processes('node'))} nodes"
    frozen.unlink(missing_ok=True)
    job.signal().finish()
    if Path("results/job-1-0/127.0.0.3:7400.log").read_text().count("listening on") < 2:
        return "BUG: what the node logged meanwhile is lost"
    return "ok: the run has gone on"


main(case)
