"""`picture()`, `branch()` and `sweep(start=)` of a run that goes on fail with BadInput "step N is not held",
though no step was named.

Class: broken promise
Promise: P47; halosim.Run: "the default is the latest saved step"; docs/files.md: "The run may be going on"
"""

import collections

from _common import CONTROL, Bug, main


def case():
    import matplotlib.pyplot as plt

    import halosim

    failed, example = collections.Counter(), None
    with halosim.start("epidemic", seed=1, steps=10**6, save_every=20, threads=1) as run:
        next(saved for saved in run.saved_steps() if saved.step >= 40)
        if CONTROL:
            run.stop()

        def soon():
            return run.status().saved.step + 3000

        calls = {
            "agents": run.agents,
            "picture": lambda: plt.close(run.picture().figure),
            "branch": lambda: run.branch(steps=soon(), threads=1),
            "sweep": lambda: halosim.sweep(start=run, steps=soon()),
        }
        for name, call in list(calls.items()) * 4:
            try:
                call()
            except halosim.BadInput as error:
                failed[name], example = failed[name] + 1, error
    if failed:
        raise Bug(f"of 4 calls each, these failed: {dict(failed)}; such as: {example}")
    return "all 16 calls have succeeded"


main(case)
