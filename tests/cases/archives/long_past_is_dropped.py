"""A run with over two million observed numbers is continued `--from` its folder; the new run's series begins
anew, with exit code 0.

Class: wrong answer
Promise: P90; archives.md: the last archive of a chain has the whole series
"""

from _common import CONTROL, attempt, main, model, must, observables


def case():
    more = f'for (int i = 0; i < {10 if CONTROL else 1000}; ++i) world.sum("more" + std::to_string(i));'
    source = model("colony.cpp", edit={"// MORE": more})
    must("run", source, "--seed=1", "--steps=2500", "--threads=1", "--dir=first")
    second = attempt("run", "--from=first", "--steps=2510", "--threads=1", "--dir=second")
    if second.code == 2:
        return False, "refused: " + second.why
    first_step = observables("second", "--with-past")[0]["step"]
    return first_step > 1, f"the series begins at step {first_step:.0f}"


main(case)
