"""An observable called `births` or `deaths` gives its unit to the ledger's count of that name, and has none
itself.

Class: wrong answer
Promise: docs/labels.md: results are labelled as the model says, and "A sweep also gives a histogram the
  coordinate NAME_centre"; docs/files.md allows these names, with an underscore after them
"""

from _common import CONTROL, HERE, Bug, main


def case():
    import halosim

    mass, ages = ("mass", "ages") if CONTROL else ("births_", "deaths_")
    units = halosim.observe(
        HERE / "gauges.cpp", seed=1, steps=3, parameters={"plain": CONTROL}, threads=1
    ).attrs["units"]
    runs = halosim.sweep(HERE / "gauges.cpp", seeds=[1], steps=3, parameters={"plain": CONTROL})
    faults = []
    if "births" in units or units.get(mass) != "pg":
        faults.append(f"the observables' units are {units}")
    if runs.births.attrs or runs[mass].attrs.get("units") != "pg":
        faults.append(
            f"in a sweep the count of births has {runs.births.attrs} and {mass} has {runs[mass].attrs}"
        )
    if not any(name.startswith(ages.rstrip("_")) and name.endswith("centre") for name in runs.coords):
        faults.append(f"the histogram {ages} has no centres")
    if faults:
        raise Bug("; ".join(faults))
    return "each unit is on its own column"


main(case)
