"""While a lost region is replayed the run stands still, here for over 25 s, and `status` shows the saved
step, no reason, and every node as stepping; `watch` is silent too.

Promise: P81 (a run that stands still says why in `status`)
"""

import time

from _rig import CONTROL, begun, follower, main, until


def case(folder):
    c, watcher = begun(
        folder,
        4,
        spares=0 if CONTROL else 1,
        words=["--steps=100000", "--save-every=50000"],
        nap_us=1000,
        clocks=240,
        plants=200,
    )
    time.sleep(90)
    c.kill(follower(c))
    until(lambda: watcher.of("recovery"), 30, "recovery")
    time.sleep(3)
    seen, shown = len(watcher.events), set()
    for _ in range(25):
        status = c.status()
        run = status["runs"][-1]
        shown.add(
            (
                run["step"],
                run["reason"],
                run.get("warning", ""),
                *sorted({(node.get("state"), node["reason"]) for node in status["nodes"]}),
            )
        )
        time.sleep(1)
    text = (
        f"for over 25 s watch told {len(watcher.events) - seen} events, and status showed (step, "
        f"reason, warning, nodes) {sorted(shown)[:3]}"
    )
    return text if len(shown) == 1 and not run["reason"] and len(watcher.events) == seen else ("ok", text)


main(case)
