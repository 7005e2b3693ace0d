"""A run with --save-every has had a broken connection, yet stores no checkpoint; a node that is lost 45 s
later sends it back to step 0.

Promise: P99 (a run with --save-every that has had a fault stores unannounced checkpoints)
"""

import time

from _rig import CONTROL, begun, break_a_connection, follower, least_step_after, main, until


def case(folder):
    c, watcher = begun(folder, 5, words=["--steps=100000", "--save-every=50000"], nap_us=30000)
    until(lambda: watcher.last("progress") > 100, 60, "progress")
    if CONTROL:
        c.kill(follower(c)), until(lambda: watcher.of("recovery"), 30, "recovery")
    else:
        break_a_connection(c)
    time.sleep(5)
    first = watcher.last("progress")
    time.sleep(45)  # Another run saves every 10 s at most, here.
    reached, seen, recoveries = watcher.last("progress"), len(watcher.events), len(watcher.of("recovery"))
    c.kill(follower(c))
    until(lambda: len(watcher.of("recovery")) > recoveries, 60, "recovery")
    least = least_step_after(watcher, seen)
    text = (
        f"the first fault was over by step {first}; a node was lost at step {reached}, and the run went "
        f"on from {least}"
    )
    return text if least < first else ("ok", text)


main(case)
