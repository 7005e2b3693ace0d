"""A Python model's field that is called `export` is left out of every import of HDF5 and every FirstState,
with no word, so all agents get its default. The model's CSV export cannot be imported at all.

Promise: import.md, "fields are matched by name"; python/README.md, "What `agents`, `arrays` and `grid` return
    can be given back as it is"; P7 for the two exports
"""

import warnings
from pathlib import Path

from _common import CONTROL, Bug, halo, main

import halosim

FIELD = "exported" if CONTROL else "export"
MODEL = f"""
from halosim.lang import Agent, Model

class Cell(Agent):
    {FIELD}: float = 0.0  # the rate at which it exports a protein
    def step(self):
        self.secrete(self.model.protein, self.{FIELD})

class Dish(Model):
    kinds = [Cell]
    def setup(self, world):
        world.size = (8, 8, 8)
        self.protein = world.grid(name="protein", voxels=2)
    def populate(self, plot):
        for _ in range(plot.share(3)):
            plot.add(Cell({FIELD}=plot.uniform()), plot.random_position())
"""


def case():
    Path("dish.py").write_text(MODEL)
    model, faults = halosim.build("dish.py", "dish.so"), []
    run = halosim.run(model, seed=1, steps=4, keep=[2], threads=1)
    cells = run.agents()
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always", halosim.HaloWarning)
        again = halosim.run(
            model, seed=1, steps=0, threads=1, first_state=halosim.FirstState({"Cell": cells})
        )
    column = next(name for name in cells.columns if name.endswith(FIELD))
    if list(again.agents()[column]) != list(cells[column]):
        faults.append(
            f"a FirstState's values became {list(again.agents()[column])}, with {len(said)} warnings"
        )
    for format, file in (("hdf5", "step2.h5"), ("csv", "step2.csv")):
        run.export(file, format, step=2)
        done = halo(
            "reference", model, "--seed=1", "--steps=4", "--import", file, "--from-step=2", check=False
        )
        if run.status().saved.digest not in done.stdout:
            faults.append(f"the whole export {file} does not go on as its run did (exit {done.returncode})")
    if faults:
        raise Bug("; ".join(faults))
    return "the field comes back from Python and from both exports"


main(case)
