"""What the scripts in this folder share: a scratch folder, the command, one-step models, and the verdict."""

import importlib
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap
import traceback
import warnings
from pathlib import Path

sys.dont_write_bytecode = True
HALO = os.path.abspath(os.environ["HALO"])
CONTROL = "--control" in sys.argv[1:]
os.environ.update(HALO=HALO, HALO_PYTHON=sys.executable, MPLBACKEND="Agg")
sys.path.insert(0, str(Path(HALO).parents[2] / "python"))

WORLD = """
    def populate(self, plot):
        for _ in range(plot.share(1)):
            plot.add(Dot(), plot.random_position())
"""
ARGUMENTS = (1, 0, 0.3)  # i, j and x, which the model reads from fields


class Bug(Exception):
    pass


def halo(*words, check=True, timeout=170):
    done = subprocess.run([HALO, *map(str, words)], capture_output=True, text=True, timeout=timeout)
    if check and done.returncode != 0:
        raise RuntimeError(f"halo {' '.join(map(str, words))}: exit {done.returncode}: {done.stderr}")
    return done


def write(name, text):
    Path(name).write_text(textwrap.dedent(text))
    importlib.invalidate_caches()
    return name


def agents_after(file, steps=1, *options):
    """The Dots after `halo run`, or the message if the model is refused or its run fails, as P104 allows."""
    import halosim

    folder = tempfile.mkdtemp(dir=".") + "/run"
    done = halo(
        "run", file, "--seed", 1, "--steps", steps, "--dir", folder, "--threads", 1, *options, check=False
    )
    if done.returncode == 0:
        return halosim.open_run(folder).agents("Dot")
    if ".py" not in done.stderr + done.stdout or CONTROL:
        raise RuntimeError(f"exit {done.returncode}: {done.stdout}{done.stderr}")
    return done.stderr


def model_of(modules):
    return "\n".join(
        [
            "from halosim.lang import *",
            *(f"import {each}" for each in modules),
            "class Dot(Agent):",
            "    i: int = {}\n    j: int = {}\n    x: float = {}".format(*ARGUMENTS),
            *(f"    {each}_: float" for each in modules),
            "    def step(self):",
            *(f"        self.{each}_ = {each}.probe(self.i, self.j, self.x)" for each in modules),
            "class Probe(Model):\n    kinds = [Dot]\n    def setup(self, world):\n        "
            "world.size = (4, 4, 4)",
            WORLD,
        ]
    )


def compare_with_plain_python(forms):
    """Each form is the text of a module with probe(i, j, x), which plain Python calls with plain numbers.

    Those that translate are run as one model. Raises Bug for each that gives another number, or gives one
    where Python raises.
    """
    from halosim.lang import ModelError, translate

    sys.path.insert(0, os.getcwd())
    plain, accepted = {}, []
    for number, (name, text) in enumerate(forms.items()):
        write(f"form{number}.py", text)
        try:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                plain[f"form{number}"] = (
                    name,
                    float(importlib.import_module(f"form{number}").probe(*ARGUMENTS)),
                )
        except (ArithmeticError, AttributeError, LookupError, NameError, TypeError, ValueError) as error:
            plain[f"form{number}"] = name, type(error).__name__
        write(f"alone{number}.py", model_of([f"form{number}"]))
        try:
            translate(importlib.import_module(f"alone{number}").Probe)
            accepted.append(f"form{number}")
        except ModelError:
            if CONTROL:
                raise
    faults, groups = [], [accepted] if accepted else []
    while groups:
        group = groups.pop()
        dots = agents_after(write("model.py", model_of(group)))
        if isinstance(dots, str):  # The failure names one form's line. The others run again without it.
            rest = [each for each in group if f"{each}.py" not in dots]
            if len(rest) == len(group):
                raise RuntimeError(dots)
            groups += [rest] if rest else []
            continue
        for each in group:
            (name, wanted), got = plain[each], float(dots[f"{each}_"].iloc[0])
            if got != wanted:
                faults.append(f"{name}: Python {wanted}, halo {got}")
    if faults:
        raise Bug(f"{len(faults)} of {len(forms)} forms differ, with exit code 0. " + "; ".join(faults))
    return f"each of {len(forms)} forms has Python's value, or is refused, or fails"


def main(case):
    """Runs `case` in a scratch folder. It raises Bug, or returns what held."""
    folder = tempfile.mkdtemp(prefix="find-")
    os.environ.update(TMPDIR=folder, MPLCONFIGDIR=folder + "/matplotlib")
    os.environ.setdefault("HALO_CACHE", folder + "/cache")
    tempfile.tempdir = folder
    os.chdir(folder)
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
