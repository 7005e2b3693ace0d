"""Importing the export of four agents whose readings look far back takes minutes with no word, since the
time grows with the square of the values.

Class: hang or crash
Promise: P7; docs/saves.md allows readings that look back on two million values
"""

from _limits import CONTROL, HERE, ONE, halo, main


def case():
    model = (HERE / "readings.cpp", "--seed=1", "--set=count=100")
    halo("run", *model, "--steps=10000", *ONE, "--dir=run")
    halo("export", "run", "--format=hdf5", "--out=state.h5")
    start = ("--from=run",) if CONTROL else ("--import=state.h5", "--from-step=10000")
    done = halo("run", *model, *start, "--steps=10001", *ONE, "--dir=next", code=None, seconds=60)
    return (
        f"ok: it took {done.seconds:.0f} s"
        if done.code == 0
        else f"BUG: exit code {done.code} after {done.seconds:.0f} s: {done.said!r}"
    )


main(case)
