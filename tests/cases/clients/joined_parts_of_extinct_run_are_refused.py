"""A model reads an earlier observable, and all its agents have died. The CSV parts of that step, joined as
import.md says, are refused with the false reason that the provenance is not in their folder.

Promise: P7; import.md, "To join the files of `--part`"
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main

MODEL = f"""
from halosim.lang import Agent, Model

class Cell(Agent):
    def step(self):
        self.secrete(self.model.signal, self.uniform())
        if {not CONTROL}:
            self.die()

class Dish(Model):
    kinds = [Cell]
    def setup(self, world):
        world.size = (8, 8, 8)
        self.signal = world.grid(name="signal", voxels=4, diffusion=1)
        self.cells = world.reading(world.count("cells"), 2)
    def populate(self, plot):
        for _ in range(plot.share(5)):
            plot.add(Cell(), plot.random_position())
"""


def case():
    import halosim

    Path("dish.py").write_text(MODEL)
    model = halosim.build("dish.py", "dish.so")
    run = halosim.run(model, seed=1, steps=4, keep=[2], threads=1)
    for part in range(2):
        run.export(f"part{part}.csv", "csv", step=2, part=(part, 2))
    for table in ("", ".grids"):
        first, second = (Path(f"part{part}{table}.csv").read_text() for part in range(2))
        Path(f"all{table}.csv").write_text(first + second.partition("\n")[2])
    done = halo("reference", model, "--seed=1", "--steps=4", "--import=all.csv", "--from-step=2", check=False)
    if run.status().saved.digest not in done.stdout:
        raise Bug(f"the joined parts do not go on as their run did: exit {done.returncode}, {done.stderr}")
    return "the joined parts go on with the bits of their run"


main(case)
