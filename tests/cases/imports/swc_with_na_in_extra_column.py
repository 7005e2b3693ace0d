"""read_swc refuses a file with NA in a column after the seventh, which it does not use.

Class: refusal of what worked (new: 0.2.0 reads it)
Promise: docs/import.md, SWC
"""

from _common import CONTROL, bug, halosim, main, ok, write


def case():
    more = "0" if CONTROL else "NA"
    try:
        halosim.read_swc(write("a.swc", f"1 1 0 0 0 2 -1 {more}\n2 3 3 0 0 1 1 7\n"))
    except halosim.BadInput as error:
        return bug(str(error))
    return ok("it was read")


main(case)
