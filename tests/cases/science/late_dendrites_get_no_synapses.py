"""Axons grow first and dendrites later; the two lie side by side in thousands of places, and no synapse ever
forms.

Class: wrong answer
Promise: neurites.md: "A synapse forms when a finished segment of an axon has a free dendrite of another
  neuron within 2.5."
"""

import os
from pathlib import Path

from _common import CONTROL, build, observe, verdict

page = " ".join((Path(os.environ["HALO"]).resolve().parents[2] / "docs/neurites.md").read_text().split())
if "has a free dendrite of another neuron within 2.5. Each segment has at most one." not in page:
    verdict(False, "neurites.md no longer promises it")
run = observe(build("wiring.cpp"), 701, **({} if CONTROL else {"axons_at": 0, "dendrites_at": 400}))
synapses, beside = run["synapses"][-1], run["beside_free_dendrite"][-1]
assert synapses + beside > 1000, "the neurites did not meet"
verdict(
    synapses < 500,
    f"{synapses:.0f} synapses; {beside:.0f} finished segments of axons have a free dendrite within 2.5",
)
