"""The file server gives EIO for the previous job's archive for a moment, while the second job archives a
kept step. That archive lists the first job's rows as lost for good. The job tries no more, warns of
nothing, ends with 0 and deletes the nodes' data, although the rows were readable again long before its
end.

Class: lost data
Promise: P97 (an archive has all rows up to its step); cluster.md: a job that lists rows as lost "ends with
  code 1"
"""

import os
import subprocess
from pathlib import Path

from _jobs import (
    CONTROL,
    archives,
    halo,
    main,
    paced,
    run_job,
    set_machines,
    start_job,
    table,
    wait_for,
    within,
)

FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define WRAP(name) int name(const char* path, int flags, int mode) { \
  if (strstr(path, "/results/step-20/") && access(getenv("OUTAGE"), F_OK) == 0) return errno = EIO, -1; \
  return ((int (*)(const char*, int, int))dlsym(RTLD_NEXT, #name))(path, flags, mode); }
WRAP(open) WRAP(open64)
"""


def case():
    set_machines(2)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "fault.so", "-ldl"], input=FAULT.encode(), check=True
    )
    outage, words = Path("outage").absolute(), (*paced(100), "--save-every=20", "--keep=40")
    run_job(*words, "--steps=20")
    job = start_job(*words, "--steps=160", LD_PRELOAD=os.path.abspath("fault.so"), OUTAGE=str(outage))
    wait_for("the submission", lambda: job.events("submitted"))
    if not CONTROL:
        outage.touch()
    within(8, lambda: 40 in archives())
    outage.unlink(missing_ok=True)
    job.finish(None)
    halo("reference", *paced(100), "--steps=40", "--record-to=reference")
    right = table("reference", "spikes")
    if any(table(archive, "spikes") == right for archive in Path("results").glob("step-40*")):
        return f"ok: the kept step has all its {len(right) - 1} rows"
    reader = halo("export", "results/step-40", "--table=spikes", "--format=csv", "--out=x.csv", code=None)
    return (
        f"BUG: the job ended with {job.code} and {job.errors.count('Warning')} warnings, but of its "
        f"kept step a "
        f"reader says: {reader.last_words}"
    )


main(case)
