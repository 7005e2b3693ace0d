"""What the scripts in this folder share: a scratch folder, the command, a small model in Python, and the
verdict.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
HALO = os.path.abspath(os.environ["HALO"])
CONTROL = "--control" in sys.argv[1:]
PACKAGE = Path(HALO).parents[2] / "python"
os.environ.update(HALO=HALO, HALO_PYTHON=sys.executable, MPLBACKEND="Agg", PYTHONDONTWRITEBYTECODE="1")
sys.path.insert(0, str(PACKAGE))

# Each cell gains RATE in a step, and `total` is the sum of their sizes.
COLONY = """from halosim.lang import Agent, Model

RATE = 0.5


class Cell(Agent):
    size: float = 1.0

    def step(self):
        self.size += RATE
        self.observe(self.model.total, self.size)
        self.move_by(self.jitter(0.1))


class Colony(Model):
    kinds = [Cell]

    def setup(self, world):
        world.size = (20, 20, 0)
        self.total = world.sum("total")

    def populate(self, plot):
        for _ in range(plot.share(20)):
            plot.add(Cell(), plot.random_position())
"""


class Bug(Exception):
    pass


def halo(*words, check=True, timeout=600):
    done = subprocess.run([HALO, *map(str, words)], capture_output=True, text=True, timeout=timeout)
    if check and done.returncode != 0:
        raise RuntimeError(f"halo {' '.join(map(str, words))}: exit {done.returncode}: {done.stderr}")
    return done


def edit(file, old, new):
    text = Path(file).read_text()
    assert old in text
    Path(file).write_text(text.replace(old, new))


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def compare_with_python(text):
    """Takes one step of the model Colony, translated and under CPython. Its one observable is `total`."""
    from halosim.lang import interpret

    Path("colony.py").write_text(text)
    import colony

    python = interpret(colony.Colony, seed=1, steps=1).observed["total"][0]
    done = halo("observe", "colony.py", "--seed", 1, "--steps", 1, "--threads", 1, check=False)
    if done.returncode == 2 and 'colony.py", line' in done.stderr and not CONTROL:
        return f"it is refused: {last_line(done.stderr)}"
    assert done.returncode == 0, done.stderr
    if (translated := float(last_line(done.stdout).split(",")[-1])) != python:
        raise Bug(f"the run exits with 0 and gives {translated!r}, where Python gives {python!r}")
    return f"both give {python!r}"


def interpret_with(command):
    """Has CPython take one step of a model that calls exp(), with $HALO set to `command`."""
    import halosim
    from halosim.lang import interpret

    os.environ["HALO"] = str(command)
    Path("colony.py").write_text(
        COLONY.replace("Agent, Model", "Agent, Model, exp").replace("+= RATE", "+= exp(0.0)")
    )
    import colony

    assert (
        halosim.observe("epidemic", seed=1, steps=1, threads=1).agents.iloc[0] > 0
    )  # the command itself works
    try:
        total = interpret(colony.Colony, seed=1, steps=1).observed["total"][0]
    except halosim.HaloError as error:
        raise Bug(" ".join(str(error).split()[:24])) from None
    assert total == 40
    return "CPython gives the right total"


def main(case):
    """Runs `case` in a scratch folder, from which it can import. It raises Bug, or returns what held."""
    folder = tempfile.mkdtemp(prefix="find-")
    os.environ.update(TMPDIR=folder, MPLCONFIGDIR=folder + "/matplotlib")
    os.environ.setdefault("HALO_CACHE", folder + "/cache")
    tempfile.tempdir = folder
    os.chdir(folder)
    sys.path.insert(0, folder)
    try:
        print("ok:", case())
        code = 0
    except Bug as bug:
        print("BUG:", bug)
        code = 1
    except Exception:
        traceback.print_exc()
        print("could not set the case up")
        code = 2
    finally:
        os.chdir("/")
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)
