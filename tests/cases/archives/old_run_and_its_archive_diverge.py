"""A run that 1c83617 began with `--from`, and the archive of its last step, go on to different results from
that same step.

Class: wrong answer
Promise: P7 (`--from` an archive, folder or cluster "go on with the bits of the run that they came from"), P1
"""

from _common import CONTROL, main, must, release


def case():
    old = release("ae355da" if CONTROL else "1c83617")
    must("run", "epidemic", "--seed=1", "--steps=20", "--threads=1", "--dir=first", program=old)
    must("run", "--from=first", "--steps=40", "--keep=30", "--threads=1", "--dir=run", program=old)
    must("archive", "run", "--out=archive", program=old)
    restored = must("run", "--from=archive", "--steps=50", "--threads=1", "--dir=restored", "--json").done[
        "digest"
    ]
    resumed = must("resume", "run", "--steps=50", "--threads=1", "--json").done["digest"]
    return restored != resumed, f"step 50 is {resumed} in the run, and {restored} from its archive"


main(case)
