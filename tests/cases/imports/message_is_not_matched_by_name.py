"""A file of messages whose `kind` is the name of the model's message, `Dose`, is refused; only `message0` is
taken. The refusal advises --recode, which does not apply to that file.

Class: broken promise
Promise: P166; docs/import.md: "Kinds, fields, grids and messages are matched by name, in whatever order the
  model declares them"
"""

from _common import CONTROL, HERE, Refused, bug, imported, main, ok, write


def case():
    write("cells.csv", "x,y\n5,5\n6,6\n")
    write(
        "cells.messages.csv",
        f"kind,to,from,sequence,amount,potency\n{'message0' if CONTROL else 'Dose'},1,2,0,5,1\n",
    )
    try:
        got = imported(HERE / "post.cpp", "cells.csv", steps=1).got.tolist()
    except Refused as refusal:
        return bug(f"refused: {refusal}")
    return ok("the message has arrived") if got == [5, 0] else bug(f"the cells got {got}")


main(case)
