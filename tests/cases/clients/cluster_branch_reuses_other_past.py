"""On a cluster, a branch of run B is answered with the id of a branch of run A, and so has A's observables
and times as its past.

Class: wrong answer
Promise: P25, P90
"""

from _common import CONTROL, HERE, Bug, cluster, events, halo, main


def case():
    for name, line in (("a", 2), ("b", 18)):
        seed = 2 if CONTROL and name == "b" else 1
        halo(
            "run",
            HERE / "gauges.cpp",
            f"--seed={seed}",
            "--steps=10",
            f"--set=line={line}",
            "--threads=1",
            "--dir",
            name,
        )
    with cluster() as file:
        later = ["--steps=20", "--set=line=10", "--cluster", file, "--watch", "--json"]
        told = [event for name in "ab" for event in events(halo("submit", "--from", name, *later))]
    first, second = (event["run"] for event in told if event["event"] == "submitted")
    if first == second:
        raise Bug(f"both branches are run {first}")
    return "each branch is a run of its own"


main(case)
