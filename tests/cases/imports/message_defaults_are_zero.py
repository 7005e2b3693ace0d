"""A message's field that an imported file leaves out is 0, and not the default that the model declares.

Class: wrong answer
Promise: P166 (missing fields get their defaults); docs/import.md: "A field that is left out, empty or NA has
  its default"
"""

from _common import CONTROL, HERE, bug, imported, main, ok, write


def case():
    write("cells.csv", "x,y\n5,5\n6,6\n")
    write(
        "cells.messages.csv",
        "to,from,sequence,amount" + (",potency\n1,2,0,5,1\n" if CONTROL else "\n1,2,0,5\n"),
    )
    got = imported(HERE / "post.cpp", "cells.csv", steps=1).got.tolist()
    return (
        ok("the dose has its default potency") if got == [5, 0] else bug(f"the cells got {got}, for [5, 0]")
    )


main(case)
