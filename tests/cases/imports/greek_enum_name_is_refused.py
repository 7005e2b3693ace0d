"""What run.agents(names=True) returns is refused as a first state if an enum's name has a letter beyond
ASCII.

Class: broken promise
Promise: docs/labels.md: "Python's first states" take "names or numbers"; python/README.md: what `agents`
  returns "can be given back as it is"
"""

from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    model, number = str(HERE / "islet.cpp"), 0 if CONTROL else 2
    cells = started(model, {"Cell": {"x": [1], "y": [1], "type": [number]}}).agents(names=True)
    try:
        assert started(model, {"Cell": cells}).agents().type[0] == number
    except Refused as error:
        return bug(error)
    return ok("the frame is taken back")


main(case)
