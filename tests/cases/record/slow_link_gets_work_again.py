"""A node whose link carries 2 Mbit/s is left out, passes its test while it is idle, gets work again, and
slows the run tenfold for 20 s, again and again.

Promise: P36 (one slow node does not hold up a run), P100
"""

import time

from _rig import CONTROL, begun, follower, main, until


def case(folder):
    c, watcher = begun(folder, 5, words=["--steps=1000000"], nap_us=20000, plants=12000, side=40)
    until(lambda: watcher.last() > 0, 60, "saved step")
    victim = follower(c)
    c.shape(victim, "tbf rate 2mbit burst 8k latency 1s")
    until(
        lambda: (nodes := c.stepping()) and len(nodes) == 4 and victim not in nodes,
        90,
        "run without the node",
    )
    if CONTROL:  # The link is mended.
        c.shape(victim)
    recoveries, paces = len(watcher.of("recovery")), []
    for _ in range(14):
        first = watcher.last("progress")
        time.sleep(10)
        paces.append((watcher.last("progress") - first) // 10)
    later = [event["reason"] for event in watcher.of("recovery")[recoveries:]]
    text = (
        f"once the node had been left out, the run made {paces} steps a second in each 10 s, with the "
        f"recoveries {later}"
    )
    return text if later or sum(pace < max(paces) / 5 for pace in paces) >= 2 else ("ok", text)


main(case)
