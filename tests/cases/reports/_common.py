"""What the scripts of this folder share: a scratch folder, the verdicts, and a run of a model in Python."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from dataclasses import dataclass, field
from pathlib import Path

CONTROL = "--control" in sys.argv
HALO = os.environ.get("HALO", "halo")
FOLDER = Path(tempfile.mkdtemp(prefix="reports-"))
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.environ.setdefault("HALO_CACHE", str(FOLDER / "cache"))
os.environ.setdefault("HALO_PYTHON", sys.executable)


def _end(word, text, code):
    print(f"{word}: {text}", flush=True)
    sys.exit(code)


def bug(text):
    _end("BUG", text, 1)


def ok(text):
    _end("ok", text, 0)


def no_case(text):
    _end("could not set the case up", text, 2)


def _unexpected(*error):
    traceback.print_exception(*error)
    shutil.rmtree(FOLDER, ignore_errors=True)
    os._exit(2)


sys.excepthook = _unexpected


@dataclass
class Result:
    code: int  # None if it ran out of time
    out: str
    error: str
    digest: str = None
    observables: dict = field(default_factory=dict)

    def __str__(self):
        said = " ".join(self.error.replace(f"{FOLDER}/", "").split())[-330:]
        return f"{'no end in time' if self.code is None else f'exit {self.code}'} ({said})"


def write(name, text):
    (path := FOLDER / name).write_text(text)
    return path


def halo(*arguments, timeout=200, **how):
    process = subprocess.Popen(
        [HALO, *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        errors="replace",
        cwd=FOLDER,
        start_new_session=True,
        **how,
    )
    try:
        result = Result(0, *process.communicate(timeout=timeout))
        result.code = process.returncode
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        result = Result(None, *process.communicate())
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
    for event in (json.loads(line) for line in result.out.splitlines() if line.startswith('{"')):
        if event.get("event") == "saved":
            for name, values in event.get("observables", {}).items():
                result.observables.setdefault(name, []).extend(values)
        if event.get("event") == "done":
            result.digest = event["digest"]
    return result


def run(source, steps, *options):
    place = Path(tempfile.mkdtemp(dir=FOLDER)) / "run"
    result = halo(
        "run", source, "--seed", 1, "--steps", steps, "--json", "--threads", 1, "--dir", place, *options
    )
    result.place = place
    return result


def is_refused_by_line(result, source):
    """docs/python.md: "A refusal names your line"."""
    return result.code == 2 and f'{source.name}", line' in result.error


def must_observe_or_refuse(text, name, wanted, steps=1):
    """Ends the script. `wanted` is what Python gives for that observable in the last step."""
    result = run(source := write("model.py", text), steps)
    if not CONTROL and (
        is_refused_by_line(result, source) or (result.code == 1 and f"{source.name}:" in result.error)
    ):
        ok(f"it names the line: {result}")
    if result.code != 0:
        no_case(f"the run gave {result}")
    got = result.observables[name][-1]
    (ok if got == wanted else bug)(f"the run exits with 0, and {name} is {got!r}; Python gives {wanted!r}")


ONE_CELL = """
class Dish(Model):
    kinds = [Cell]

    def setup(self, world):
        world.size = (8, 8, 8)
        self.result = world.sum("result")

    def populate(self, plot):
        plot.add(Cell(), plot.random_position())
"""


def gene(decay, activation, before=""):
    """A signal that decays, and a protein that it switches on. `activation` is a share, in terms of `signal`
    and HALF.
    """
    return write(
        "model.py",
        f"""
from halosim.lang import Agent, Model, integrate

{before or "HALF = 0.5"}


class Cell(Agent):
    signal: float = 1.0
    protein: float = 0.0

    def step(self):
        def rates(levels):
            signal, protein = levels
            return -{decay} * signal, {activation} - protein

        self.signal, self.protein = integrate((self.signal, self.protein), 1.0, rates)
        self.observe(self.model.result, self.protein)

{ONE_CELL}""",
    )
