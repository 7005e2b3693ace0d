"""A notebook still has an edited export open, and the user sets HDF5_USE_FILE_LOCKING=FALSE, HDF5's remedy
for that and for mounts whose locks stick. h5py then reads the file, but the import is refused.

Class: wrongly refused (a regression: it was read before the reader was confined)
Promise: P7
Cause: confine (base/confinement.cpp) wipes the variables before the library has read them.
"""

import os

from _common import CONTROL, Bug, halo, main

MODEL = ("jumpers", "--seed=1", "--set=side=12", "--steps=2")


def case():
    os.environ.pop("HDF5_USE_FILE_LOCKING", None)
    import h5py

    halo("run", *MODEL, "--threads=1", "--dir=run")
    halo("export", "run", "--format=hdf5", "--out=state.h5")
    with h5py.File("state.h5", "r" if CONTROL else "r+"):
        os.environ["HDF5_USE_FILE_LOCKING"] = "FALSE"
        done = halo("reference", *MODEL, "--import=state.h5", check=False)
    if done.returncode != 0:
        raise Bug(done.stderr.strip())
    return "the file is read"


main(case)
