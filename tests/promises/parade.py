"""The states of models/parade.cpp in closed form, with no help from halo."""

import hashlib

STRIDE = (0.375, 0.25, 0.125)
COLUMNS = ("site", "clock", "baton", "company", "x", "y", "z")


def fingerprint(rows):
    """Of rows of COLUMNS, in any order."""
    return hashlib.sha256(repr(sorted(tuple(map(float, row)) for row in rows)).encode()).hexdigest()


def state(side, step):
    for site in range(side**3):
        place = (site % side, site // side % side, site // side**2)
        baton = site - place[0] + (place[0] - step) % side
        position = [(start + 0.5 + step * stride) % side for start, stride in zip(place, STRIDE, strict=True)]
        yield (site, step, baton, 6 * step, *position)


def row(side, step):
    """The ledger's row and the observables. A tenth is relieved in each step, and misses its salute."""
    count = side**3
    relieved = count // 10
    ledger = {"step": step, "agents": count, "births": relieved, "deaths": relieved}
    return ledger, {"in_step": 6 * count, "salutes": 0 if step == 1 else count - relieved}
