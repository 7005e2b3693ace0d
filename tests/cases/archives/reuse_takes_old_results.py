"""Once `halo migrate DIR MODEL` or `halo resume` has touched a run of 0.1.0, `halo run ... --reuse` reports
that release's result as this one's, with no warning.

Class: wrong answer
Promise: P1, P45; CHANGELOG.md: `--reuse` "takes no run of another version", and "Run again what one of these
  touched"
"""

from _common import CONTROL, NoCase, attempt, main, must, release

RUN = ("network", "--seed=1", "--steps=12", "--json")


def case():
    right = must("reference", *RUN).done
    wrong = []
    for touch in (("migrate", "migrate", "network"), ("resume", "resume", "--threads=1")):
        old = must("run", *RUN, "--threads=1", "--dir", touch[1], program=release("ae355da")).done
        if old["digest"] == right["digest"]:
            raise NoCase("the releases agree")
        if not CONTROL:
            must(*touch)
        again = attempt("run", *RUN, "--threads=1", "--dir", touch[1], "--reuse")
        if again.code == 0 and again.done["digest"] != right["digest"]:
            wrong.append(
                f"after {touch[0]}, --reuse gives {again.done['agents']} agents, {again.done['digest']}"
            )
    if wrong:
        return True, "; ".join(wrong) + f"; the reference has {right['agents']}, {right['digest']}"
    return False, "--reuse does not report the old release's result"


main(case)
