"""A CSV file whose rows end with a comma, and begin with a quoted whole number, has all its columns shifted
by one.

Class: wrong answer (new: 0.2.0 reads both files rightly)
Promise: P167, docs/import.md: the reader "guesses nothing"; P166
"""

from _common import CONTROL, DISH, PROBE, Refused, bug, imported, main, ok, write


def case():
    end, wrong = "\n" if CONTROL else ",\n", []
    try:
        cells = imported(DISH, write("cells.csv", f'"id","x","y","level"\n"7",10,20,5{end}"8",30,40,6{end}'))
        got = [[int(row.id[3:], 16), row.x, row.y, row.level] for row in cells.itertuples()]
        if got != [[7, 10, 20, 5], [8, 30, 40, 6]]:
            wrong.append(f"id, x, y, level = 7,10,20,5 and 8,30,40,6 came in as {got}")
    except Refused:
        assert not CONTROL
    write("hours.csv", f'"hour","oxygen","glucose","ph"\n"0",1,2,7{end}')
    try:
        probe = imported(PROBE, write("probe.csv", "x,y,z\n1,1,1\n"), "--set", "hours=@hours.csv", steps=1)
        if probe.oxygen[0] != 1:
            wrong.append(f"a table's oxygen of 1 came in as {probe.oxygen[0]}")
    except Refused:
        assert not CONTROL
    return bug("; ".join(wrong)) if wrong else ok("no column was shifted")


main(case)
