"""`halosim.open_run(halosim.Cluster(FILE))` says that there is no such cluster file.

Class: broken promise
Promise: halosim.Cluster "can be given wherever that file can"; P192
Cause: open_run (runs.py) gives the command `str(path)`, and not `os.fspath(path)`.
"""

from _common import CONTROL, Bug, cluster, main


def case():
    import halosim

    with cluster() as file:
        run = halosim.submit("epidemic", seed=1, steps=1, cluster=file).finish()
        try:
            opened = halosim.open_run(file if CONTROL else halosim.Cluster(file))
        except halosim.BadInput as refusal:
            raise Bug(refusal) from None
    if opened.number != run.number:
        raise Bug(f"it opens run {opened.number}, and not {run.number}")
    return "it opens the latest run"


main(case)
