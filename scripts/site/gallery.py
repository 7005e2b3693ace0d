"""Draws the pictures of models/README.md again. It needs halosim."""

import tempfile
from pathlib import Path

from matplotlib.figure import Figure

import halosim

FOLDER = Path(__file__).parents[2] / "docs/images/gallery"
STEPS_PARAMETERS_AND_STYLE: dict[str, tuple[int, dict[str, float], halosim.Style]] = {
    "cortex": (1000, {"scale": 0.2}, {"cut": 30, "color": "z"}),
    "network": (400, {"neurons": 60}, {}),
    "spheroid": (200, {"minutes": 0.5}, {"cut": 20, "grid": "oxygen"}),
    "monolayer": (100_000, {}, {}),
    "clustering": (6000, {}, {"cut": 12, "color": "type"}),
    "epidemic": (150, {}, {"color": "health"}),
    "spheres": (100, {"side": 24}, {"cut": 1, "diameter": 1}),
    "tumour": (200, {"side": 24, "grow_steps": 200}, {"cut": 1, "at": 4, "color": "diameter"}),
    "jumpers": (300, {"side": 48}, {"cut": 1, "view": "xy"}),
}

for model, (steps, parameters, style) in STEPS_PARAMETERS_AND_STYLE.items():
    with tempfile.TemporaryDirectory() as folder:
        run = halosim.run(model, seed=1, steps=steps, parameters=parameters, dir=folder, threads=2)
        figure = Figure(figsize=(5, 4), layout="constrained")
        run.picture(ax=figure.add_subplot(), **style)
        figure.savefig(FOLDER / f"{model}.jpg", dpi=100)
