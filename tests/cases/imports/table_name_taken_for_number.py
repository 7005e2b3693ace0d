"""A table's enum column is refused if a name of the model's looks like a number, such as the antibody clone
9E10.

Class: broken promise
Promise: docs/tables.md: "A column takes a range or an enum's names, as a parameter does"
"""

from _common import CONTROL, HERE, Refused, bug, imported, main, ok, write


def case():
    clone = "2F5" if CONTROL else "9E10"
    write("doses.csv", f'antibody\n"{clone}"\n')
    try:
        probe = imported(
            HERE / "course.cpp", write("probe.csv", "x,y\n1,1\n"), "--set=doses=@doses.csv", steps=1
        )
    except Refused as error:
        assert "doses" in str(error), error
        return bug(error)
    return (
        ok("the name is read")
        if probe.antibody[0] == f"clone_{clone}"
        else bug(f"{clone} is {probe.antibody[0]}")
    )


main(case)
