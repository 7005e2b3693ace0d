"""A run continues `--from` the second archive of a chain that 0.1.0 began: its series of observables lacks
the first job's steps, and nothing says so.

Class: wrong answer
Promise: P90 ("has the observables up to that step ... If it cannot have them, it says so")
"""

from _common import CONTROL, main, must, observables, release


def case():
    old = release("ae355da")
    must("run", "epidemic", "--seed=1", "--steps=10", "--threads=1", "--dir=first", program=old)
    start = ("epidemic", "--seed=1") if CONTROL else ("--from=first",)
    must("run", *start, "--steps=20", "--threads=1", "--dir=second", program=old)
    must("archive", "second", "--out=archive", program=old)
    third = must("run", "--from=archive", "--steps=30", "--threads=1", "--dir=third", "--json")
    export = must("export", "third", "--format=observables", "--with-past", "--out=rows.csv")
    first = observables("third", "--with-past")[0]["step"]
    told = [w for w in third.warnings + export.warnings if "observables" in w or "series" in w]
    return first > 1 and not told, f"the series begins at step {first:.0f}; warnings of that: {told}"


main(case)
