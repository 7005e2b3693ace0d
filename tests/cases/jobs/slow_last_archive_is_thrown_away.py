"""A job is cancelled while its file server is busy, so that one fsync of each archive takes 21 s. The job
gives its last archive up after 10 s, throws it away when it is finished, gives the next up too, and is
killed at the end of its 30 s of grace. The confirmed steps since the first save are not archived. Release
0.2.0 archives them in time.

Class: lost data
Promise: P78 (a cancelled job archives the step that it has reached, time allowing), P156
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, cut_power, latest, main, need, set_machines, start_job, wait_for

FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define WRAP(name) int name(int file) { \
  char link[64], path[4096] = ""; \
  sprintf(link, "/proc/self/fd/%d", file); \
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "archive.record") && \
      !access(getenv("BUSY"), F_OK)) \
    for (unsigned left = 21; left; left = sleep(left)) continue; \
  return ((int (*)(int))dlsym(RTLD_NEXT, #name))(file); }
WRAP(fsync) WRAP(fdatasync)
"""


def case():
    set_machines(2)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "fault.so", "-ldl"], input=FAULT.encode(), check=True
    )
    busy = Path("busy").absolute()
    job = start_job(
        *JUMPERS, ENDLESS, "--save-every=20", LD_PRELOAD=os.path.abspath("fault.so"), BUSY=str(busy)
    )
    wait_for(
        "saves after an archive", lambda: "Archived step" in job.errors and job.told() > (latest() or 0) + 100
    )
    if not CONTROL:
        busy.touch()
    began = time.monotonic()
    job.signal(signal.SIGTERM).ends(30)
    took = time.monotonic() - began
    cut_power()
    need(CONTROL or took > 10, "no fsync was slow")
    figures = (
        f"{took:.0f} s after the cancellation, step {job.told()} is confirmed and `latest` is step {latest()}"
    )
    return f"ok: {figures}" if latest() >= job.told() else f"BUG: {figures}: {job.last_words}"


main(case)
