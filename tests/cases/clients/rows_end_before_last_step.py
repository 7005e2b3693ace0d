"""An export of recorded rows is asked for steps that the run has not saved; it gives fewer, with exit code
0.

Class: wrong answer
Promise: P30, P95
"""

from _common import CONTROL, Bug, halo, main


def case():
    halo("run", "epidemic", "--seed=1", "--steps=10", "--frames=every=5", "--threads=1", "--dir=run")
    words = ["--table=frames", "--format=csv", "--out=rows.csv", "--first-step=0"]
    done = halo("export", "run", *words, f"--last-step={10 if CONTROL else 20}", check=CONTROL)
    if done.returncode == 0 and not CONTROL:
        raise Bug("the frames of steps 15 and 20 are missing, and the exit code is 0")
    return f"exit {done.returncode}"


main(case)
