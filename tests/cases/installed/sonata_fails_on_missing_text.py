"""With pandas 3, which pip installs with the wheel, `Connectome.to_sonata` crashes if a column of text that
the user has added lacks a value for some neuron.

Class: hang or crash
Promise: help(halosim.Connectome): "Add columns to either table ... and they are carried along";
  python/pyproject.toml allows pandas>=1.5
"""

import os
import subprocess
from pathlib import Path

from _common import CONTROL, HALO, Bug, main

STUDY = """
import sys, halosim
connectome = halosim.run("network", seed=1, steps=5, threads=1).connectome()
named = len(connectome.neurons) if sys.argv[1] == "True" else 3
connectome.neurons["group"] = connectome.neurons.index.map(dict.fromkeys(range(named), "recorded"))
print("ready", flush=True)
connectome.to_sonata("circuit")
"""


def case():
    environment = os.environ | {"PYTHONPATH": str(Path(HALO).parents[2] / "python")}
    done = subprocess.run(
        [Path(HALO).parents[1] / "newest/bin/python", "-B", "-c", STUDY, str(CONTROL)],
        env=environment,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert "ready" in done.stdout, done.stderr
    if done.returncode != 0:
        raise Bug(
            f"{done.stderr.splitlines()[-1]}; it left {[path.name for path in Path('circuit').glob('*')]}"
        )
    return "the circuit was written"


main(case)
