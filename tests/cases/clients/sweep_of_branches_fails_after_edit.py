"""The model's file is saved while `sweep(start=run)` is at work; all its later runs fail and are NaN, though
a sweep that names the model goes on with the one that it began with.

Class: broken promise
Promise: python/README.md: "A sweep copies its files as it begins"
Cause: frozen_start leaves the check for an edited source to each run, and not to the sweep's beginning.
"""

import shutil
import warnings
from concurrent.futures import Future

from _common import CONTROL, HERE, Bug, main


class EditingExecutor:
    """Does each run at once, and the edit after it."""

    def submit(self, function, *arguments):
        future = Future()
        future.set_result(function(*arguments))
        with open("model.cpp", "a") as source:
            source.write("" if CONTROL else "// a note for tomorrow\n")
        return future


def case():
    import halosim

    warnings.simplefilter("ignore", halosim.HaloWarning)
    run = halosim.run(shutil.copyfile(HERE / "gauges.cpp", "model.cpp"), seed=1, steps=1, threads=1)
    arms = halosim.sweep(start=run, seeds=range(3), steps=3, executor=EditingExecutor())
    if "failure" in arms.coords:
        raise Bug(f"{int((arms.failure != '').sum())} of 3 runs failed: {arms.failure.values[-1]}")
    return "all runs have the model that the sweep began with"


main(case)
