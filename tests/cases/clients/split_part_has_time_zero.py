"""Each part of a split VTKHDF export says that it is of time 0, whatever its step. Opened alone, or beside
the export's grids and lines, it is shown at the wrong time.

Class: broken promise
Promise: P162 (each part of a split export opens alone), P189; docs/files.md: "In VTKHDF the time is the step"
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main


def case():
    import h5py

    halo("run", "epidemic", "--seed=1", "--steps=7", "--threads=1", "--dir=run")
    halo(
        "export",
        "run",
        "--format=vtkhdf",
        *(["--out=out/all.vtkhdf"] if CONTROL else ["--split", "--out=out"]),
    )
    times = {}
    for path in Path("out").glob("*.vtkhdf"):
        with h5py.File(path) as file:
            if "VTKHDF/Steps" in file:
                times[path.name] = file["VTKHDF/Steps/Values"][:].tolist()
    if any(time != [7] for time in times.values()):
        raise Bug(f"the times of step 7 are {times}")
    return "every file is of time 7"


main(case)
