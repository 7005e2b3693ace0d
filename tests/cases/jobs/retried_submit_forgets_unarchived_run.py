"""On `halo job --cluster-only`, `halo submit --forget-earlier` is tried until the cluster is free; now and
then it deletes the run that has just finished, which then never gets an archive.

Class: lost data
Promise: cluster.md: each run is archived, and `--forget-earlier` waits until the run is archived; P78
"""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _jobs import CONTROL, HALO, archives, halo, main, need, paced, start_job, wait_for

CLUSTER = "--cluster=results/cluster.toml"
RUNS = 20
# The same command from several clients gives one run. So one of them is always just asking.
CLIENTS = 4


def submit_when_free(seed):
    words = [HALO, "submit", CLUSTER, "paced.so", f"--seed={seed}", "--set=ms=10", "--steps=50"]
    deadline = time.monotonic() + 90
    while True:
        reply = subprocess.run([*words, "--forget-earlier", "--json"], capture_output=True, timeout=90)
        if reply.returncode == 0:
            events = map(json.loads, reply.stdout.splitlines())
            return next(event["run"] for event in events if event["event"] == "submitted")
        need(time.monotonic() < deadline, reply.stderr)


def case():
    halo("compile", paced(0)[0], "--out=paced.so")
    job = start_job("--cluster-only")
    wait_for("the cluster", lambda: job.output)
    runs = []
    with ThreadPoolExecutor(CLIENTS) as clients:
        while len(runs) < RUNS and all(50 in archives(f"results/run-{run}") for run in runs[:-1]):
            (run,) = set(clients.map(submit_when_free, [len(runs) + 1] * CLIENTS))
            runs.append(run)
            if CONTROL:
                halo("watch", CLUSTER)
    halo("watch", CLUSTER)
    job.signal(signal.SIGINT).finish(None)
    missing = [run for run in runs if 50 not in archives(f"results/run-{run}")]
    if not missing:
        return f"ok: each of {len(runs)} results has an archive"
    return f"BUG: {len(missing)} of {len(runs)} finished runs were deleted from the nodes with no archive"


main(case)
