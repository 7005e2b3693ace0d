"""The results folder has no room for a job's last archive, and the site then wipes the scratch disks; the
result and the kept step are gone, although the folder from which the job was submitted had room.

Class: lost data
Promise: P11, P48
"""

import shutil
import subprocess
from pathlib import Path

from _jobs import CONTROL, held_by, main, reference, run_job

MODEL = ("spheres", "--seed=1", "--set=side=36")


def case():
    Path("results").mkdir()
    size = "1g" if CONTROL else "400k"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", "results"], check=True)
    words = (*MODEL, "--steps=3", "--keep=1")
    run_job(*words, "--archive-patience=1", code=0 if CONTROL else 1)
    for data in Path("scratch").iterdir():
        shutil.rmtree(data)
    subprocess.run(["mount", "-o", "remount,size=1g", "results"], check=True)
    if run_job(*words).events("submitted"):
        return "BUG: the steps that the first job had saved are gone, and were computed again"
    for step in (1, 3):
        if held_by(f"results/step-{step}") != reference(*MODEL, f"--steps={step}"):
            return f"BUG: step {step} has no right archive"
    if strays := [path for path in Path().rglob("archive.record") if path.parts[0] != "results"]:
        return f"BUG: {strays[0].parent} is left behind"
    return "ok: the next job has both steps, and has computed none"


main(case)
