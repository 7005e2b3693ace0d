"""Run halo simulations, and read their results as NumPy arrays and pandas frames.

    run = halosim.run("epidemic", seed=1, steps=1000, dir="runs/measles")
    run.observables().infected.plot()
    people = run.agents("Person")

Everything is done by the `halo` command, so a run is the same whether Python or a shell started it.
"""

from halosim.arrays import Agents, FirstState, rows_of
from halosim.errors import BadInput, HaloError, HaloWarning, RunFailed
from halosim.launch import open_run, reference, run, start, submit
from halosim.options import Options
from halosim.runs import Run, SavedStep, Status
from halosim.sweeps import sweep

__all__ = [
    "Agents",
    "BadInput",
    "FirstState",
    "HaloError",
    "HaloWarning",
    "Options",
    "Run",
    "RunFailed",
    "SavedStep",
    "Status",
    "open_run",
    "reference",
    "rows_of",
    "run",
    "start",
    "submit",
    "sweep",
]
