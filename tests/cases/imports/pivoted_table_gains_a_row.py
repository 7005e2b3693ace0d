"""A DataFrame with two levels of columns, as `pivot` makes, is given as a table, and its second level
becomes row 0.

Class: wrong answer
Promise: docs/tables.md: "Python gives a DataFrame"; P89
"""

from _common import CONTROL, PROBE, Refused, bug, main, ok, pd, started


def case():
    hours = pd.DataFrame({"well": 7, "oxygen": [40, 30], "glucose": [5, 4]}).pivot(columns="well")
    if CONTROL:
        hours = hours.droplevel("well", axis=1)
    probes = {"Probe": pd.DataFrame({"x": 1, "y": 1, "z": 1, "hour": [0, 1, 2]})}
    try:
        read = list(started(PROBE, probes, steps=1, hours=hours).agents().sort_values("hour").oxygen)
    except Refused as error:
        assert not CONTROL, error
        return ok(f"refused: {error}")
    return (
        ok("the table has its two rows")
        if read == [40, 30, -1]
        else bug(f"the model reads {read} for [40, 30]")
    )


main(case)
