"""A row that lacks one value is refused in a file with LF line ends, but imported with its values shifted
under CR LF.

Class: wrong answer
Promise: P46; docs/import.md: the reader takes "any line ends" and "guesses nothing"
"""

from _common import CONTROL, DISH, Refused, bug, imported, main, ok, write

TEXT = "x,y,diameter,level\n1,1,12,0.25\n2,2,0.5\n3,3,11,0.75\n"


def outcome(line_end):
    try:
        cells = imported(DISH, write("cells.csv", TEXT.replace("\n", line_end)))
    except Refused:
        return "refused"
    return f"imported with the diameters {list(cells.diameter)}"


def case():
    plain, other = outcome("\n"), outcome("\n" if CONTROL else "\r\n")
    return (
        ok(f"{plain} both times")
        if plain == other
        else bug(f"with LF the file is {plain}, with CR LF {other}")
    )


main(case)
