"""A run of this release is resumed once by 0.2.0, as by a script that still names that. The folder's stamp
does not keep it out. This release then takes those steps for its own: `--reuse` reports their result, with
exit code 0 and no warning, and it is not the reference's.

Class: wrong answer
Promise: P1, P45, P175 ("A folder stamped by a later release is refused")
"""

from _common import CONTROL, HALO, attempt, main, must, release

RUN = ("network", "--seed=3", "--set=neurons=40", "--json")


def case():
    must("run", *RUN, "--steps=20", "--dir=run", "--threads=1")
    attempt("resume", "run", "--steps=40", "--threads=1", program=HALO if CONTROL else release("3a395005"))
    must("resume", "run", "--steps=50", "--threads=1")
    again = attempt("run", *RUN, "--steps=50", "--dir=run", "--threads=1", "--reuse")
    right = must("reference", *RUN, "--steps=50").done["digest"]
    if again.code == 0 and again.done["digest"] != right:
        return True, f"--reuse reports {again.done['digest']}, but the reference gives {right}"
    return False, "--reuse gives the reference's result, or refuses"


main(case)
