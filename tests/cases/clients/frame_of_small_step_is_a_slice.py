"""A run grows to over 300,000 agents; `frames()` and `picture()` of an early kept step, which has 2,000, then
give only a slice of those.

Class: wrong answer
Promise: P47; python/README.md: "Of more than 300,000 agents, a slice through the middle is drawn"
Cause: Results._kept_frames sizes the slice by the agents of the latest step, whichever steps are asked for.
"""

from _common import CONTROL, Bug, main

SOURCE = """
struct Cell {};

struct Bloom {
  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    world.longest_move = 2;
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(1000); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { self.give_birth(Cell{}, self.jitter(1)); }
};

HALO_MODEL(Bloom, Cell)
"""


def case():
    import halosim

    run = halosim.run(SOURCE, seed=1, steps=5 if CONTROL else 10, keep=[1], threads=1)
    (frame,) = run.frames([1])
    shown, there = len(frame.agents["Cell"]["id"]), len(run.agents(step=1))
    if shown != there:
        raise Bug(f"the frame of step 1 has {shown} of its {there} agents")
    return f"the frame has all {there} agents"


main(case)
