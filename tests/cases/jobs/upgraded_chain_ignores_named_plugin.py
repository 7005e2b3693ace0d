"""A chain of jobs of 0.2.0 has a plug-in that links a library of the user's. The user builds it again for
this release, as the changelog says, and gives the same job. That ignores the named plug-in, builds the stored
sources without the library, and fails with an undefined symbol. No job can go on in that folder.

Class: broken promise
Promise: P48, P76; compiling.md: "Then name its source, or a new plug-in"
"""

import os
from pathlib import Path

from _jobs import CONTROL, HALO, HERE, Process, held_by, main, reference, run_job, set_machines


def case():
    set_machines(1)
    Path("library.cpp").write_text("double pace() { return 0.25; }\n")
    Process("g++", "-fPIC", "-c", "library.cpp").finish()
    declaration = '#include "library.cpp"\n' if CONTROL else "double pace();\n"
    Path("model.cpp").write_text(
        declaration + (HERE / "paced.cpp").read_text().replace("(speed)", "(pace())")
    )
    compiler = "g++" if CONTROL else f"g++ -Wl,{Path('library.o').absolute()}"
    old = Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    run = ("./model.so", "--seed=1")
    Process(old, "compile", "model.cpp", "--out=model.so", HALO_CXX=compiler).finish()
    Process(old, "job", "results", *run, "--steps=10", SLURM_JOB_ID="77").finish()
    Process(HALO, "compile", "model.cpp", "--out=model.so", HALO_CXX=compiler).finish()
    job = run_job(*run, "--steps=20", code=None)
    if job.code != 0 or held_by("results/latest") != reference(*run, "--steps=20"):
        return f"BUG: the job ended with {job.code}: {job.last_words}"
    return "ok: the chain goes on with the plug-in that was built again"


main(case)
