"""In `network`, 34 neurons make twice as many synapses each as 36 do, and 98 make 40% more each than 100.

Class: wrong answer
Promise: models/network/README.md: `neurons`: "The slab's area follows, and each neuron makes about 250
  agents."
"""

from _common import CONTROL, observe, verdict


def synapses_each(neurons):
    return (
        sum(observe("network", 330, seed, neurons=neurons)["synapses"][-1] for seed in range(1, 41))
        / 40
        / neurons
    )


other = 38 if CONTROL else 34
a, b = synapses_each(other), synapses_each(36)
verdict(
    not 0.72 < a / b < 1.38, f"over 40 seeds, {other} neurons make {a:.1f} synapses each, and 36 make {b:.1f}"
)
