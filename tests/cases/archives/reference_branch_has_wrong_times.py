"""A branch lengthens the time step. The film of `halo reference --from ... --record-to` counts all earlier
steps at the new length, so its frames have other times than the run's: 20 and 30 minutes for 2 and 12.

Class: wrong answer
Promise: labels.md ("A branch may change `time_step`: its past keeps its times"); P189, P95
"""

import struct
from pathlib import Path

from _common import CONTROL, NoCase, main, must

MODEL = """#include <halo/halo.hpp>
struct Cell {
  int age = 0;
  HALO_PRIVATE(age)
};
struct Clock {
  double minutes = 0.1;
  void parameters(halo::Parameters& parameters) { parameters.add("minutes", minutes, {0.01, 10}, "of a step"); }
  void setup(halo::World& world) { world.size = {9, 9, 9}, world.units = {.time = "min", .time_step = minutes}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, plot.random_position()); }
  void step(halo::Self<Cell> self) const { ++self->age; }
};
HALO_MODEL(Clock, Cell)
"""


def times_of(folder):
    """The file has Steps/Values as plain doubles."""
    must("export", folder, "--table=frames", "--format=vtkhdf", f"--out={folder}.vtkhdf")
    return [
        times
        for times in ((2, 12), (20, 30))
        if struct.pack("<2d", *times) in Path(f"{folder}.vtkhdf").read_bytes()
    ]


def case():
    Path("clock.cpp").write_text(MODEL)
    must(
        "run",
        "clock.cpp",
        "--seed=1",
        "--steps=20",
        "--threads=1",
        "--dir=origin",
        *(["--set=minutes=1"] if CONTROL else []),
    )
    branch = ("--from=origin", "--set=minutes=1", "--steps=30", "--frames=every=10")
    must("run", *branch, "--threads=1", "--dir=run")
    must("reference", *branch, "--record-to=reference")
    run, reference = times_of("run"), times_of("reference")
    if len(run) != 1:
        raise NoCase("the film's times were not found")
    return run != reference, f"the run's frames are at {run}, and the reference's at {reference}"


main(case)
