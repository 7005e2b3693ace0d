"""The same run, with a parameter given as 1.0 in place of 1, counts as another; and a run that continues it
goes past the model's ending.

Class: wrong answer
Promise: python/README.md: "Two runs are the same if they have the same model, parameters, ..."; P68, P6 (a
  run that continues from the step at which its model ended it makes no step)
"""

import warnings

from _common import CONTROL, Bug, main

SOURCE = """
struct Dot {};
struct Short {
  double speed = 2;
  void parameters(halo::Parameters& parameters) { parameters.add("speed", speed, {0, 5}, "of a dot"); }
  void setup(halo::World& world) {
    world.size = {20, 20, 0};
    world.end_run(halo::at_step(5));
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left) plot.add(Dot{}, plot.random_position());
  }
  void step(halo::Self<Dot> self) const { self.move_by(self.jitter(speed)); }
};
HALO_MODEL(Short, Dot)
"""


def case():
    import halosim

    warnings.simplefilter("ignore", halosim.HaloWarning)
    first = halosim.run(SOURCE, seed=1, steps=20, parameters={"speed": 1}, dir="run", threads=1)
    again, faults = {"speed": 1 if CONTROL else 1.0}, []
    try:
        assert halosim.run(SOURCE, seed=1, steps=20, parameters=again, dir="run", threads=1).reused
    except halosim.BadInput as error:
        faults.append(f"the same run is refused: {str(error).split('already')[-1]}")
    end, later = (
        first.status().saved.step,
        first.branch(steps=20, parameters=again, threads=1).status().saved.step,
    )
    if later != end:
        faults.append(f"the model ends the run at step {end}, and with the same speed it goes on to {later}")
    if faults:
        raise Bug("; ".join(faults))
    return "it is the same run"


main(case)
