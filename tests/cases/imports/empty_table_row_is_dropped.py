"""A row of a table whose cells are all empty, as pandas writes a missed measurement, is dropped, and later
rows move up.

Class: wrong answer
Promise: docs/tables.md: "Each column that the model declares must be there, with no empty cell"
"""

from _common import CONTROL, PROBE, Refused, bug, imported, main, ok, pd, write


def case():
    hours = pd.DataFrame({"oxygen": [40, None, 20, 10], "glucose": [5, 4 if CONTROL else None, 3, 2]})
    hours.to_csv("hours.csv", index=False)
    probes = write("probes.csv", "x,y,z,hour\n" + "".join(f"1,1,1,{hour}\n" for hour in range(4)))
    try:
        read = list(imported(PROBE, probes, "--set=hours=@hours.csv", steps=1).oxygen)
    except Refused as error:
        assert "hours" in str(error), error
        return ok(f"refused: {error}")
    if read[2:] == [20, 10]:
        return ok("the rows keep their places")
    return bug(f"hours 0 to 3 have the oxygen {read} (-1 is no row), and the file has {list(hours.oxygen)}")


main(case)
