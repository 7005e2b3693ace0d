"""A run of 0.2.0 has a table as a parameter. `halo resume`, `halo migrate DIR MODEL` and `halo verify
--sample` build its model again, but give that none of the stored tables, and so refuse the run's own setting.

Class: broken promise
Promise: P76, P89, P176
"""

from pathlib import Path

from _common import CONTROL, attempt, main, model, must, release


def case():
    source = model("dosed.cpp")
    Path("doses.csv").write_text("level\n0.3\n")
    run = (source, "--seed=1", "--json", *([] if CONTROL else ["--set=doses=@doses.csv"]))
    must("run", *run, "--steps=10", "--dir=run", "--threads=1", program=release("3a395005"))
    must("archive", "run", "--out=archive", program=release("3a395005"))
    results = {
        "verify --sample": attempt("verify", "run", "--sample"),
        "migrate": attempt("migrate", "archive", source),
        "resume": attempt("resume", "run", "--steps=20", "--threads=1", "--json"),
    }
    if failed := [name for name, result in results.items() if result.code != 0]:
        return True, f"{', '.join(failed)} failed: {results[failed[-1]].why}"
    if results["resume"].done["digest"] != must("reference", *run, "--steps=20").done["digest"]:
        return True, "the resumed run differs from the reference"
    return False, "the run goes on with its stored table"


main(case)
