"""A model has `float growth = 0.05f`, and has ended its run; a run that continues it with `np.float32(0.05)`,
the very same value, counts as a branch and steps on past the ending.

Class: wrong answer
Promise: commands.md: what counts is "Each value as the model reads it"; P68
Cause: RunIdentity compares the double that was given, and not the float that the model gets; and text_of
  (options.py) spells a float32 as 0.05000000074505806.
"""

import warnings

import numpy as np
from _common import CONTROL, Bug, main

import halosim

SOURCE = """
struct Cell { float size = 0; HALO_PRIVATE(size) };
struct Colony {
  float growth = 0.05f;
  void parameters(halo::Parameters& parameters) { parameters.add("growth", growth, {0, 1}, "in a step"); }
  void setup(halo::World& world) { world.size = {20, 20, 0}, world.end_run(halo::at_step(9)); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(10); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { self->size += growth; }
};
HALO_MODEL(Colony, Cell)
"""


def case():
    warnings.simplefilter("ignore", halosim.HaloWarning)
    origin = halosim.run(SOURCE, seed=1, steps=30, threads=1)
    rest = origin.branch(steps=30, parameters={"growth": 0.05 if CONTROL else np.float32(0.05)}, threads=1)
    end, reached = origin.status().saved.step, rest.status().saved.step
    if reached != end:
        raise Bug(f"the model ends the run at step {end}, and its continuation reaches step {reached}")
    return "no step is made after the ending"


main(case)
