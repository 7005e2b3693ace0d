"""With the target's steps, regions and links, a machine is lost with no notice every 80 s, and spares
wait; most of the speed is lost.

Promise: P103 (with a replacement no other node goes back), P99 and P35 (a run goes on under faults)
"""

import os
import random
import time

from _rig import CONTROL, main, said
from _target import SEED, SLOW_SAVES, Target

KILLS, PERIOD, LEAST_USEFUL = 4, float(os.environ.get("PERIOD", 80)), 0.7


def case(folder):
    target, draws = Target(folder), random.Random(SEED)
    c, marks, began = target.c, target.c.marks(), time.time()
    for kill in range(KILLS):
        if not CONTROL:
            target.replace(target.victim(draws))
        time.sleep(max(0, began + (kill + 1) * PERIOD - time.time()))
    useful, restores = (
        target.pace(began, time.time()) / target.calm_pace,
        len(said(c.since(marks), "begins at step")),
    )
    origins = [event["from_step"] for event in target.watcher.of("recovery")]
    text = (
        f"recoveries from steps {origins}, {restores} restores by all, {useful:.0%} of the calm "
        f"{target.calm_pace:.1f} steps a second"
    )
    if not target.is_right(folder):
        return f"a wrong digest; {text}"
    return (
        ("ok", text)
        if len(set(origins)) == len(origins) and not restores and useful >= LEAST_USEFUL
        else text
    )


main(case, seconds=850 + 400 * SLOW_SAVES)
