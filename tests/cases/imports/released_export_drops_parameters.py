"""A whole HDF5 export of 0.2.0 goes on with the model's defaults without a word, though its /settings has
the run's parameters.

Class: wrong answer (0.2.0 has it too; mended only for new exports)
Promise: P7, P174; docs/import.md: "each --set again: it is refused if one is left out"
"""

import os
import re
import subprocess

from _common import CONTROL, HALO, Refused, bug, halo, main, ok, write

MODEL = """#include <halo/halo.hpp>
struct Walker {};
struct Walk {
  double pace = 0.1;
  void parameters(halo::Parameters& parameters) { parameters.add("pace", pace, {0, 1}, "in a step"); }
  void setup(halo::World& world) { world.size = {20, 20, 20}; }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Walker{}, plot.random_position());
  }
  void step(halo::Self<Walker> self) const { self.move_by(self.jitter(pace)); }
};
HALO_MODEL(Walk, Walker)
"""


def case():
    writer = HALO if CONTROL else os.environ["HALO_RELEASES"] + "/3a395005/build/bin/halo"
    start = ["run", write("walk.cpp", MODEL), "--seed=1", "--threads=1"]
    for words in (
        [*start, "--steps=3", "--set=pace=0.3", "--dir=a"],
        ["export", "a", "--format=hdf5", "--out=t.h5"],
    ):
        subprocess.run([writer, *words], check=True, capture_output=True, timeout=150)

    def digest(*words):
        return re.findall(r"digest (\w+)", halo(*start, "--steps=5", *words))[-1]

    right = digest("--set=pace=0.3", "--dir=b")
    try:
        said = halo(*start, "--steps=5", "--import=t.h5", "--from-step=3", "--dir=c")
    except Refused as refusal:
        return ok(f"refused: {refusal}")
    if right in said or "Warning" in said:
        return ok("it went on as its run did, or said that it does not")
    return bug("the export of a run with pace=0.3 went on with pace=0.1, with exit 0 and no warning")


main(case)
