"""A DataFrame's links mean its row numbers from 1, as in a table from R, and it has been sorted. As CSV that
is refused; as a FirstState it is accepted, and the links lead to other agents.

Class: wrong answer
Promise: P166 (one set of rules); docs/import.md: "The row numbers of pandas and R are ignored, unless links
  may mean them"
"""

from _common import CONTROL, Refused, bug, halosim, main, ok, pd, started, write

SOURCE = """#include <halo/halo.hpp>
struct Cell { halo::Id parent; HALO_PRIVATE(parent) };
struct Chain {
  void setup(halo::World& world) { world.size = {10, 10, 0}; }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Chain, Cell)
"""


def case():
    model = halosim.build(write("chain.cpp", SOURCE), "chain.so")
    cells = pd.read_csv(write("r.csv", '"","x","y","parent"\n"1",3,1,0\n"2",1,1,1\n"3",2,1,2\n'), index_col=0)
    try:
        got = started(model, {"Cell": cells if CONTROL else cells.sort_values("x")}).agents()
    except Refused as refusal:
        return ok(f"refused: {refusal}")
    links = {
        x: got.x[row] for x, row in zip(got.x, halosim.rows_of(got.parent, got), strict=False) if row >= 0
    }
    if links != {1: 3, 2: 1}:
        return bug(f"by x, the parents are {links}, for {{1: 3, 2: 1}}")
    return ok("every link leads where it did")


main(case)
