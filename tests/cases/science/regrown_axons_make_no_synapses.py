"""Axons retract for a few steps and then grow on; nothing that they grow afterwards ever makes a synapse.

Class: wrong answer
Promise: neurites.md: "A synapse forms when a finished segment of an axon has a free dendrite of another
  neuron within 2.5."
"""

from _common import CONTROL, build, observe, verdict

run = observe(build("wiring.cpp"), 701, retraction=0 if CONTROL else 8)
segments, synapses = run["far_segments"][-1], run["far_synapses"][-1]
assert segments > 1000, "the axons did not grow"
verdict(
    synapses < 0.2 * segments,
    f"{segments:.0f} segments of axons beyond a path of 20 made {synapses:.0f} synapses",
)
