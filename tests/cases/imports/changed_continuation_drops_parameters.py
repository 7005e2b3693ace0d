"""A run had `--set growth=0`; its export is imported with `--from-step` to add a grid, as archives.md says,
or with one cell taken out, and goes on with the default growth, with no word of that.

Class: wrong answer
Promise: import.md ("each --set again: it is refused if one is left out"); P7, P168
Cause: import_file calls require_settings_given only if the digest is the export's. The warning that is given
instead speaks only of random numbers.
"""

from pathlib import Path

from _common import CONTROL, HERE, Refused, bug, halo, imported, main, ok, write

MODEL = HERE / "staged.cpp"


def case():
    halo("run", MODEL, "--seed=1", "--steps=5", "--threads=1", "--set=growth=0", "--dir=first")
    halo("export", "first", "--format=hdf5", "--out=whole.h5")
    halo("export", "first", "--format=csv", "--out=cells.csv")
    write("cells.csv", "".join(Path("cells.csv").read_text().splitlines(keepends=True)[:-1]))
    wrong = []
    for form, words in {
        "a grid more": ["whole.h5", "--set=has_drug=1"],
        "a cell less": ["cells.csv"],
    }.items():
        try:
            cells = imported(MODEL, *words, *["--set=growth=0"] * CONTROL, "--from-step=5", steps=10)
        except Refused:
            if CONTROL:
                raise
            continue
        if cells.mass.any() and "growth" not in cells.attrs["said"]:
            wrong.append(form)
    if wrong:
        return bug(f"the cells begin to grow, with {' and with '.join(wrong)}")
    return ok("no parameter is dropped silently")


main(case)
