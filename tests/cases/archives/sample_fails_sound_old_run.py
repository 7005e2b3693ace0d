"""`halo verify --sample` says that a sound run is wrong, if 1c83617 began it with `--from`.

Class: wrong answer
Promise: P29, P76
"""

from _common import CONTROL, NoCase, attempt, main, must, release


def case():
    old = release("ae355da" if CONTROL else "1c83617")
    must("run", "epidemic", "--seed=1", "--steps=20", "--threads=1", "--dir=first", program=old)
    words = ["--from=first", "--steps=40", "--keep=38", "--threads=1", "--dir=run", "--json"]
    saved = must("run", *words, program=old).done
    if saved["digest"] != must("reference", "epidemic", "--seed=1", "--steps=40", "--json").done["digest"]:
        raise NoCase("the releases give other bits")
    sampled = attempt("verify", "run", "--sample")
    return sampled.code != 0, f"verify --sample exits with {sampled.code}: {sampled.why}"


main(case)
