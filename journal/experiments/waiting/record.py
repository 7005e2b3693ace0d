#!/usr/bin/env python3
"""record.py FOLDER COPIES RUN-ARGUMENTS...: runs so many copies of a `halo run` that has trace.patch.

It also samples each thread's times.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

folder, copies = Path(sys.argv[1]), int(sys.argv[2])
shutil.rmtree(folder, ignore_errors=True)
folder.mkdir(parents=True)
threads = {}


def sample():
    ours = {os.getpid()}
    for pid in sorted(int(name) for name in os.listdir("/proc") if name.isdigit()):
        with contextlib.suppress(OSError):
            if int(Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[1]) not in ours:
                continue
            ours.add(pid)
            for task in Path(f"/proc/{pid}/task").iterdir():
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(") ", 1)
                running, queued, turns = map(int, (task / "schedstat").read_text().split())
                threads[task.name] = name, running / 1e9, queued / 1e9, turns, int(fields.split()[12]) / 100


def machine():
    return [int(word) / 100 for word in Path("/proc/stat").read_text().split()[1:9]]


with tempfile.TemporaryDirectory() as runs:
    before, began = machine(), time.monotonic()
    processes = [
        subprocess.Popen(
            ["build/bin/halo", "run", *sys.argv[3:], "--dir", f"{runs}/{copy}"],
            env=os.environ | {"HALO_TRACE": str(folder)},
            stdout=(folder / f"{copy}.out").open("w"),
            stderr=subprocess.STDOUT,
        )
        for copy in range(copies)
    ]
    sampled = began
    while any(process.poll() is None for process in processes):
        time.sleep(0.05)
        if time.monotonic() > sampled + 2:
            sampled = time.monotonic()
            sample()
    used = [after - earlier for after, earlier in zip(machine(), before, strict=False)]
    facts = {"began": began, "ended": time.monotonic(), "machine": used, "threads": list(threads.values())}
    (folder / "run.json").write_text(json.dumps(facts))
