"""With the target's steps, regions and links, a machine gets 30 s of notice every 31 s, and spares wait;
the drains are late, all nodes restore, and most of the speed is lost.

Promise: P98, P101 (a machine that is reclaimed with notice costs no step, and its region goes to a spare
with no restore by the others)
"""

import os
import random
import threading
import time

from _rig import CONTROL, main, said, until
from _target import LINK, SEED, SLOW_SAVES, Target

PERIOD = float(os.environ.get("PERIOD", 31))
NOTICES, LEAST_USEFUL = 10, 0.6 * (PERIOD >= 30)


def case(folder):
    target, draws, leaving, in_time = Target(folder), random.Random(SEED), set(), []
    c, marks, began = target.c, target.c.marks(), time.time()

    def reclaim(n):
        given = time.time()
        c.shape(n, LINK(13))
        in_time.append(c.call("drain", c.address(n), "--within=29", seconds=30).returncode == 0)
        time.sleep(max(0, given + 30 - time.time()))
        target.replace(n), leaving.discard(n)

    for notice in range(NOTICES):
        if not CONTROL:
            leaving.add(n := until(lambda: (n := target.victim(draws)) not in leaving and n, 20, "victim"))
            threading.Thread(target=reclaim, args=[n]).start()
        time.sleep(max(0, began + (notice + 1) * PERIOD - time.time()))
    time.sleep(max(0, 31 - PERIOD) + 10)
    useful, restores = (
        target.pace(began, time.time()) / target.calm_pace,
        len(said(c.since(marks), "begins at step")),
    )
    until(lambda: not leaving, 40)
    recoveries = len(target.watcher.of("recovery"))
    text = (
        f"{sum(in_time)} of {NOTICES * (not CONTROL)} drains in time, {recoveries} recoveries, "
        f"{restores} restores by all, {useful:.0%} of the calm {target.calm_pace:.1f} steps a second"
    )
    if not target.is_right(folder):
        return f"a wrong digest; {text}"
    return (
        ("ok", text)
        if sum(in_time) == NOTICES * (not CONTROL)
        and not recoveries
        and not restores
        and useful >= LEAST_USEFUL
        else text
    )


main(case, seconds=850 + 400 * SLOW_SAVES)
