"""A chain of jobs is begun by 0.2.0, and continued by 0.3.0 and by this release. Its archives then say
that 0.3.0 made it from step 0.

Promise: archives.md, "What a branch goes back to": archives "record each run that led to it", with its
release, and a run "says which release made which steps". CHANGELOG.md tells users to repeat runs by the
release that made them.
"""

import os
from pathlib import Path

import _jobs
from _jobs import CONTROL, HALO, JUMPERS, halo, main, need, run_job


def case():
    programs = [
        Path(os.environ["HALO_RELEASES"], commit, "build/bin/halo")
        for commit in ("03559665" if CONTROL else "3a395005", "03559665")
    ]
    need(all(program.exists() for program in programs), "an earlier release is missing")
    for steps, _jobs.HALO in zip((100, 200, 300), [*programs, HALO], strict=False):
        run_job(*JUMPERS, f"--steps={steps}")
    told = halo("describe", "results/latest").output
    first = next((line.strip() for line in told.splitlines() if line.startswith("  from step 0:")), "")
    if (
        CONTROL
        or "halo 0.3.0" not in first
        or any(words in told for words in ("0.2.0", "earlier release", "unknown"))
    ):
        need(not CONTROL or "halo 0.3.0" in first, told)
        return "ok: no step is credited to a release that has not made it"
    return (
        f"BUG: 0.2.0 has made the steps up to 100, but `describe` says nothing of that, and has "
        f"'{first[:70]}'"
    )


main(case)
