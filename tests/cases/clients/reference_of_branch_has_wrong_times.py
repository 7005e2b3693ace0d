"""`halo reference --from RUN --record-to` of a branch that changes `time_step` labels its frames with other
times than the run.

Class: wrong answer
Promise: P189, P190, P95; docs/labels.md: "A branch may change time_step: its past keeps its times"
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main

SOURCE = """#include <halo/halo.hpp>
struct Dot {};
struct Timed {
  double minutes = 1;
  void parameters(halo::Parameters& parameters) { parameters.add("minutes", minutes, {1, 100}, "in a step"); }
  void setup(halo::World& world) {
    world.size = {10, 10, 0};
    world.units = {.time = "min", .time_step = minutes};
  }
  void populate(halo::Plot& plot) const { plot.add(Dot{}, plot.random_position()); }
  void step(halo::Self<Dot> self) const { self.move_by(self.jitter(0.01 * minutes)); }
};
HALO_MODEL(Timed, Dot)
"""


def case():
    import h5py

    Path("timed.cpp").write_text(SOURCE)
    halo("run", "timed.cpp", "--seed=1", "--steps=4", "--threads=1", "--dir=origin")
    branch = ["--from=origin", "--steps=8", "--set=minutes=10", "--frames=every=2"]
    halo("run", *branch, "--threads=1", "--dir=branch") if CONTROL else halo(
        "reference", *branch, "--record-to=branch"
    )
    halo("export", "branch", "--table=frames", "--format=vtkhdf", "--out=film.vtkhdf")
    with h5py.File("film.vtkhdf") as file:
        times = file["VTKHDF/Steps/Values"][:].tolist()
    if times != [4, 24, 44]:
        raise Bug(f"the frames are at {times} min, for [4, 24, 44]")
    return "the past keeps its times"


main(case)
