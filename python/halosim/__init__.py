"""Run halo simulations, and read and draw their results.

    run = halosim.run("epidemic", seed=1, steps=1000)
    run.observables().infected.plot()
    people = run.agents("Person")
    run.picture(color="health")

Everything is done by the `halo` command, so a run is the same whether Python or a shell started it.
"""

from halosim.arrays import Agents, FirstState, rows_of
from halosim.clusters import Cluster
from halosim.connectomes import Connectome
from halosim.display import ipython
from halosim.errors import BadInput, HaloError, HaloWarning, RunFailed, SweepFailed
from halosim.exports import Column, open_export
from halosim.films import Animation, animation
from halosim.frames import Frame
from halosim.labels import Labels
from halosim.model_commands import build, check, describe, observe, profile, reference
from halosim.models import Model
from halosim.morphologies import read_swc
from halosim.notebook import load_ipython_extension
from halosim.options import Frames, Options
from halosim.pictures import picture
from halosim.profiles import Profile
from halosim.recording import draw_lineage
from halosim.results import SavedStep, Status
from halosim.runs import Run, open_run, run, start, submit
from halosim.scenario import Origin
from halosim.shapes import Style
from halosim.sweeps import sweep
from halosim.tables import AgentFrame

__all__ = [
    "AgentFrame",
    "Agents",
    "Animation",
    "BadInput",
    "Cluster",
    "Column",
    "Connectome",
    "FirstState",
    "Frame",
    "Frames",
    "HaloError",
    "HaloWarning",
    "Labels",
    "Model",
    "Options",
    "Origin",
    "Run",
    "RunFailed",
    "SweepFailed",
    "SavedStep",
    "Status",
    "Style",
    "animation",
    "build",
    "check",
    "describe",
    "draw_lineage",
    "load_ipython_extension",
    "observe",
    "profile",
    "Profile",
    "open_export",
    "open_run",
    "picture",
    "read_swc",
    "reference",
    "rows_of",
    "run",
    "start",
    "submit",
    "sweep",
]

if ipython() is not None:
    load_ipython_extension(ipython())
