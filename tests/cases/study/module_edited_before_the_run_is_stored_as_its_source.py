"""A session, such as a notebook, imports a model, whose module of constants is then edited, and runs the
class. The run has the old value, but stores the edited text as its source. So nothing ever notices the
edit: `resume` and `--from` go on with a value that is in no file, and with exit code 0.

Promise: python.md, "A run stores the C++ and the Python, with your modules that it imports"; CHANGELOG.md,
"`resume` and `--from` notice an edit of a module that a Python model imports"
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, halo, last_line, main


def case():
    import halosim

    Path("constants.py").write_text("RATE = 0.5\n")
    Path("colony.py").write_text(COLONY.replace("RATE = 0.5", "from constants import RATE"))
    import colony

    if not CONTROL:
        Path("constants.py").write_text("RATE = 0.75\n")
    try:
        halosim.run(colony.Colony, seed=1, steps=2, dir="run", threads=1)
    except halosim.BadInput as error:
        assert "constants.py" in str(error), error
        return "the stale module is refused"
    Path("constants.py").write_text("RATE = 0.75\n")
    done = halo("resume", "run", "--steps", 4, check=False)
    if done.returncode != 0:
        assert "constants.py changed" in done.stderr, done.stderr
        return f"it is refused: {last_line(done.stderr)}"
    total = halosim.open_run("run").observables().total.iloc[-1]
    raise Bug(f"resume exits with 0 and a total of {total}, where the files give 80.0")


main(case)
