"""If a run was started from an imported class, a branch silently ignores a later edit of that class's
file.

Promise: docs/compiling.md, "The stored model": if one of a run's files has been edited, `halo resume` and
`--from` refuse until you say what you mean
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, edit, main


def case():
    import halosim

    Path("colony.py").write_text(COLONY)
    import colony

    run = halosim.run("colony.py" if CONTROL else colony.Colony, seed=1, steps=10, threads=1)
    edit("colony.py", "RATE = 0.5", "RATE = 0.05")
    try:
        size = run.branch(steps=20, threads=1).agents()["size"].mean()
    except halosim.BadInput as error:
        return f"it is refused: {error}"
    raise Bug(f"the branch ends with cells of the size {size}; the old rate gives 11, and the new one 6.5")


main(case)
