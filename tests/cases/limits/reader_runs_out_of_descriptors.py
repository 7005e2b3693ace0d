"""A reader of a folder holds every copy of every shard open, so past `ulimit -n` `export` fails, and
`verify` calls sound copies unreadable.

Class: broken promise
Promise: P14 (the last saved step stays readable); P29 and P30 (the exit code is 2, for bad input)
"""

from _limits import CONTROL, DIARY, halo, main


def case():
    halo(
        "run",
        *DIARY,
        "--set=agents=100000",
        "--steps=2",
        "--nodes=2" if CONTROL else "--nodes=24",
        "--threads=1",
        "--dir=run",
    )
    for words in (("verify", "run"), ("export", "run", "--format=csv", "--out=cells.csv")):
        if (done := halo(*words, code=None, limits={"NOFILE": 48})).code != 0:
            return f"BUG: {words[0]} ended with {done.code}: {done.out.strip()[-150:]!r} {done.said}"
    return "ok: the step is read"


main(case)
