"""A chain's folder has the room that cluster.md asks for: three archives besides the one that stays. A job is
killed, and its tasks fill that room with every copy of its last step. No later job can then fetch the step,
or write any archive, and none removes a surplus copy. So each ends with code 1 where the first did.
It can show with two copies too.

Class: broken promise (the chain stands still)
Promise: P48; cluster.md: "Allow room for three besides those that stay"
Cause: hand_in (left_steps.cpp) copies each machine's copy of a shard, and fetch_left_steps needs room for an
  archive beside all of them, which it keeps if it fails.
"""

import shutil
import signal
import subprocess
from pathlib import Path

from _jobs import CONTROL, ENDLESS, cut_power, latest, main, processes, run_job, start_job, wait_for

WORDS = ("jumpers", "--seed=1", "--set=side=42", "--set=jump=5", "--save-every=10", "--copies=3")


def case():
    Path("results").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", "results"], check=True)
    job = start_job(*WORDS, ENDLESS, "--archive-every=1000", "--nodes=3")
    wait_for("saves after an archive", lambda: latest() and job.told() > latest())
    archive = sum(path.stat().st_size for path in Path("results/latest").rglob("*"))
    size = shutil.disk_usage("results").used + int(3.3 * archive)
    subprocess.run(["mount", "-o", f"remount,size={size}", "results"], check=True)
    cut_power() if CONTROL else job.signal(signal.SIGKILL)
    wait_for("the tasks to end", lambda: not processes("job-node"))
    steps = job.told() + 30
    for _ in range(2):
        last = run_job(
            *WORDS, f"--steps={steps}", "--archive-patience=2", code=None, HOME=str(Path().absolute())
        )
    if last.code != 0 or latest() != steps:
        left = sum(path.stat().st_size for path in Path("results").glob("*/left/**/*")) / archive
        return f"BUG: after two more jobs, latest is {latest()} of {steps}; left/ takes {left:.1f} archives"
    return "ok: the chain has finished"


main(case)
