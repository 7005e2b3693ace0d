"""A model's table has the columns t and T, and the file lacks T: it is accepted, and T gets the values of t.

Class: wrong answer
Promise: docs/tables.md: "Each column that the model declares must be there"
"""

from _common import CONTROL, HERE, Refused, bug, imported, main, ok, write


def case():
    write("heating.csv", f"t,{'T' if CONTROL else 'temperature'}\n5,37\n")
    try:
        probe = imported(
            HERE / "course.cpp", write("probe.csv", "x,y\n1,1\n"), "--set=heating=@heating.csv", steps=1
        )
    except Refused as error:
        assert not CONTROL and "heating" in str(error), error
        return ok(f"refused: {error}")
    read = probe.temperature[0]
    return (
        ok("T is 37")
        if read == 37
        else bug(f"the file has no column T, and the model reads T = {read}, which is t")
    )


main(case)
