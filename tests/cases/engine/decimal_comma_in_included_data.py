"""A model includes a column of numbers that a spreadsheet saved with decimal commas; each is taken for two.

Class: wrong answer
Promise: P46; compiling.md: included data that C++ would misread is refused
"""

from _lib import CONTROL, FOLDER, bug, colony, ok, reference

(FOLDER / "rates.csv").write_text("1.5,\n2.5,\n" if CONTROL else "1,5,\n2,5,\n")
got = reference(
    colony("self->value = rates[1];", before='const double rates[] = {\n#include "rates.csv"\n};'), 1
)
if got.code == 0 and got.last("total") != 600 * 2.5:
    bug(f"the second rate is {got.last('total') / 600}, and not 2.5")
ok(got)
