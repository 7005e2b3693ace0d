"""A node is lost, and its replacement is started with --spare a few seconds later, as spot-machines.md
advises; it stays idle for good, and the run goes on a node short.

Promise: a spare steps in for a node that is lost, P33 (a new node is given work)
"""

import time

from _rig import CONTROL, begun, follower, main, until


def case(folder):
    c, watcher = begun(folder, 4, later=1, words=["--steps=100000"], nap_us=30000)
    until(lambda: watcher.last() > 0, 60, "saved step")
    if CONTROL:  # The spare is there in time.
        c.start(5, spare=True), c.await_nodes(5)
    c.kill(follower(c))
    until(lambda: watcher.of("recovery"), 60, "recovery")
    time.sleep(5)
    if not CONTROL:
        c.start(5, spare=True), c.await_nodes(4)
    until(lambda: 5 in c.stepping() or time.sleep(1), 90)
    text = (
        f"of four nodes one was lost; nodes {c.stepping()} step, and status says of the spare: "
        f"{c.states()[5].get('reason')!r}"
    )
    return ("ok", text) if 5 in c.stepping() else text


main(case)
