"""A frame from pd.read_csv(index_col="ID") loses its ids: agents are numbered anew, and links lead to other
agents.

Class: wrong answer
Promise: docs/import.md: "A column's name may be in another case", row numbers are ignored "unless links may
  mean them", and "The same rules hold ... for Python's arrays and frames"
"""

from _common import CONTROL, DISH, Refused, bug, main, ok, pd, started, write


def case():
    write("cells.csv", "ID,x,y,parent\n3,30,1,2\n1,10,1,0\n2,20,1,1\n")
    try:
        cells = started(
            DISH, {"Cell": pd.read_csv("cells.csv", index_col=None if CONTROL else "ID")}
        ).agents()
    except Refused as error:
        assert not CONTROL, error
        return ok(f"refused: {error}")
    place = dict(zip(cells.id, cells.x, strict=False))
    parents = {x: place.get(parent) for x, parent in zip(cells.x, cells.parent, strict=False)}
    right = {30: 20, 10: None, 20: 10}
    return (
        ok("the links are kept") if parents == right else bug(f"by x, the parents are {parents}, not {right}")
    )


main(case)
