"""The run ends once any cell has a certain age. A branch with a lower age, which the cells have passed, is
accepted with no word. It ends at step 53, where the model ends at 22.

Promise: archives.md: "Whatever else a change does, halo also asks" if "The model would have ended the run
before the branch"; P6."""

from _rig import CONTROL, NotSetUp, events, halo, main

MODEL = """#include <halo/halo.hpp>
struct Cell { uint32_t age = 0; HALO_FIELDS(age) };
struct Dish {
  uint64_t ripe = 80;
  halo::Observable ripening;
  void parameters(halo::Parameters& p) { p.add("ripe", ripe, {0, 1e9}, "the age at which the run ends"); }
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    ripening = world.count("ripening");
    world.end_run(world.when(world.reading(ripening, 2) > 0));
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    self->age += 1;
    if (self->age >= ripe) self.observe(ripening);
  }
};
HALO_MODEL(Dish, Cell)
"""


def case(folder):
    (model := folder / "dish.cpp").write_text(MODEL)

    def done(reply):
        return next(event for event in events(reply.stdout) if event["event"] == "done")

    halo("run", model, "--seed=1", "--steps=50", "--keep=10", "--dir=origin", seconds=200, must=True)
    words = ["--set=ripe=20", "--steps=200", "--json"]
    right = done(halo("reference", model, "--seed=1", *words, must=True))
    arm = halo("run", "--from=origin", "--from-step", 10 if CONTROL else 50, *words, "--dir=arm")
    if arm.returncode == 2 and "--from-here" in arm.stderr and not CONTROL:
        return "ok", "the branch is asked about"
    if arm.returncode != 0:
        raise NotSetUp(arm.brief)
    warnings = [event["text"] for event in events(arm.stdout) if event["event"] == "warning"]
    if done(arm)["step"] == right["step"] or warnings:
        return "ok", f"the branch ends at step {done(arm)['step']}, with the warnings {warnings}"
    return f"the model ends at step {right['step']}; the branch is not asked, and ends at {done(arm)['step']}"


main(case)
