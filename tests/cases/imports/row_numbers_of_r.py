"""Files with R's row numbers are refused: those of write.table, and those that went through read.csv and
write.csv.

Class: broken promise
Promise: docs/import.md: "The row numbers of pandas and R are ignored, unless links may mean them"
"""

from _common import CONTROL, DISH, Refused, bug, imported, main, ok, write

ONCE = {"once.csv": '"","x","y"\n"1",5,6\n"2",7,8\n'}
OTHERS = {
    "table.txt": '"x"\t"y"\n"1"\t5\t6\n"2"\t7\t8\n',
    "twice.csv": '"","X","x","y"\n"1",1,5,6\n"2",2,7,8\n',
}


def case():
    refusals = []
    for name, text in (ONCE if CONTROL else OTHERS).items():
        try:
            assert imported(DISH, write(name, text))[["x", "y"]].values.tolist() == [[5, 6], [7, 8]]
        except Refused as error:
            if not any(words in str(error) for words in ("row number", "row name", "row.names")):
                refusals.append(str(error))
    return bug("; ".join(refusals)) if refusals else ok("the row numbers are ignored, or named as the cause")


main(case)
