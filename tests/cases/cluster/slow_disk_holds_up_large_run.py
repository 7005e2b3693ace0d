"""One disk of six drops to 1 MB/s, as a throttled or failing one does; it is never called slow, and the
whole run waits for it at every save.

Class: broken promise
Promise: P92 (one very slow disk holds up no save), P36 (one slow node does not hold up a run that the others
  could do)
"""

import time

from _rig import CONTROL, HERE, Cluster, main, sets, sh, until


def case(folder):
    sh(f"gcc -O2 -shared -fPIC -o {folder}/slow.so {HERE}/slow.c -ldl")
    c = Cluster(folder, 6)
    c.start(1, 2, 3, 4, 5), c.await_nodes(5)
    c.envs[6] = {
        "LD_PRELOAD": f"{folder}/slow.so",
        "SLOW_UNDER": f"{c.data(6)}/",
        "SLOW_WHILE": f"{folder}/is_slow",
        "SLOW_RATE": "1e6",
    }
    c.start(6), c.await_nodes()
    watcher = c.watch(
        c.submit(
            "tumour",
            "--seed=1",
            "--steps=1000000",
            "--nodes=6",
            "--save-every=200",
            *sets(side=72, tumour_side=6),
        )
    )

    def seconds_to_next_save():
        step, began = watcher.last(), time.time()
        until(lambda: watcher.last() > step, 100, "saved step")
        return round(time.time() - began)

    usual = [seconds_to_next_save() for _ in range(3)][1:]
    if not CONTROL:
        (folder / "is_slow").touch()
    first, *later = [
        seconds_to_next_save() for _ in range(3)
    ]  # The first may be late, since it shows that the disk is slow.
    figures = f"200 steps and their save took {usual} s, and then {[first, *later]} s"
    return f"with one slow disk of six, {figures}" if min(later) > 2 * max(usual) + 12 else ("ok", figures)


main(case)
