"""An import is refused for the numbers of an enum that the file does not have, or that --ignore leaves out.

Class: refusal of what worked (new: 0.2.0 takes both)
Promise: P166, "Only positions are required"; docs/import.md: refused "unless it has their names"
"""

from pathlib import Path

from _common import CONTROL, DISH, Refused, bug, halo, imported, main, ok, write


def case():
    halo(
        "run",
        DISH,
        "--seed=1",
        "--steps=0",
        "--threads=1",
        "--dir",
        "first",
        "--import",
        write("a.csv", "x,y,phase\n1,1,1\n"),
    )
    halo("export", "first", "--format=csv", "--labels", "--fields=level", "--out", "part.csv")
    halo("export", "first", "--format=csv", "--out", "whole.csv")
    source = Path(DISH).read_text()
    write("second.cpp", source if CONTROL else source.replace("resting, growing", "growing, resting"))
    refused = []
    for words in (["part.csv"], ["whole.csv", "--ignore=phase"]):
        try:
            imported("second.cpp", *words)
        except Refused as refusal:
            refused.append(f"{' '.join(words)}: {str(refusal)[:120]}")
    return bug("; ".join(refused)) if refused else ok("both were imported")


main(case)
