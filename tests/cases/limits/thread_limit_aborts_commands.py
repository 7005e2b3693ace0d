"""Under `ulimit -v`, as batch systems and login nodes set it, `halo export` and `halo observe` abort when a
worker thread cannot start.

Class: hang or crash
Promise: P30 ("no command dies of a signal"); P41
"""

from _limits import CONTROL, DIARY, halo, main


def case():
    scenario = (*DIARY, "--set=agents=100000", "--steps=2")
    halo("run", *scenario, "--nodes=4", "--threads=1", "--dir=run")
    for megabytes in (1500,) if CONTROL else (1500, 1200, 1000, 800, 600, 400):
        for words in (("export", "run", "--format=hdf5", "--out=cells.h5"), ("observe", *scenario)):
            done = halo(
                *words,
                f"--threads={1 if CONTROL else 32}",
                code=0 if CONTROL else None,
                seconds=20,
                limits={"AS": megabytes << 20, "CORE": 0},
            )
            if done.code not in (0, 1, 2):
                return f"BUG: in {megabytes} MB, {words[0]} ended with {done.code}: {done.said}"
    return "ok: no command died of a signal"


main(case)
