"""An imported message has a link that is a plain number and leads to no agent; it is accepted.

Class: broken promise
Promise: P166 (a plain-number link that leads nowhere is refused), P46
"""

from _common import CONTROL, HERE, Refused, bug, imported, main, ok, write


def case():
    write("cells.csv", "x,y\n5,5\n6,6\n")
    write("cells.messages.csv", f"to,from,sequence,amount,potency,donor\n1,2,0,5,1,{2 if CONTROL else 77}\n")
    try:
        imported(HERE / "post.cpp", "cells.csv", steps=1)
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    return ok("a sound link is taken") if CONTROL else bug("a link to agent 77, of 2, was accepted")


main(case)
