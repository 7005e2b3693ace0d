"""The package's folder is moved; the same `submit` then makes a second run, and `--reuse` refuses the run's
folder.

Class: broken promise
Promise: P25, "Repeating `submit`, also from several clients ..., gives one run and the same id";
  docs/install.md, "The folder may be moved anywhere"; python/README.md, "The same run, finished: Return it at
  once"
"""

import shutil

from _common import CONTROL, HERE, Bug, cluster, events, halo, main
from _package import package

SCENARIO = ["walk.cpp", "--seed", 1, "--steps", 10]


def case():
    shutil.copy(HERE / "walk.cpp", ".")
    program = package()
    with cluster() as file:

        def submit():
            done = halo("submit", *SCENARIO, "--cluster", file, "--watch", "--json", program=program)
            return next(event["run"] for event in events(done) if event["event"] == "submitted")

        def run(check):
            return halo(
                "run", *SCENARIO, "--threads", 1, "--dir", "run", "--reuse", check=check, program=program
            )

        first = submit()
        run(check=True)
        if not CONTROL:
            program = program.parents[1].rename(program.parents[2] / "moved") / "bin/halo"
        second, again = submit(), run(check=False)
    wrong = [f"the same submit gave the runs {first} and {second}"] * (first != second)
    wrong += [f"--reuse exits with {again.returncode}: {again.stderr.strip()}"] * (again.returncode != 0)
    if wrong:
        raise Bug("; ".join(wrong))
    return "the repeated submit gave the same run, and the folder was reused"


main(case)
