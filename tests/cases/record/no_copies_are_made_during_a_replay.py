"""While a lost node's region is replayed for a spare, no lost copy is made again; a second machine that is
lost 30 s after the first takes the last copy of a kept step.

Promise: P15 (a missing copy is made again, unasked, so that the next single loss is survived), P14;
saves.md: a shard that is down to its last copy is copied "at full speed"
"""

import time

from _rig import CONTROL, begun, main, until


def case(folder):
    c, watcher = begun(
        folder,
        6,
        spares=0 if CONTROL else 1,
        words=["--steps=100000", "--save-every=50000", "--keep=20"],
        nap_us=1500,
        clocks=240,
        plants=200,
    )
    began = time.time()
    until(lambda: watcher.last() == 20, 60, "saved step")
    time.sleep(max(0, began + 100 - time.time()))
    leader = c.leader()
    first, second = next(holders for holders in c.files(c.run, 20).values() if leader not in holders)[:2]
    c.kill(first), c.wipe(first)
    time.sleep(30)
    alone = [name for name, holders in c.files(c.run, 20).items() if len(holders) == 1]
    c.kill(second), c.wipe(second)
    time.sleep(5)
    reply = c.call("export", "--step=20", "--format=hdf5", "--out", folder / "20.h5")
    text = (
        f"30 s after the first loss the shards {alone} of step 20 had one copy; after a second, its "
        f"export gave {reply.brief[:200]}"
    )
    return text if reply.returncode != 0 else ("ok", text)


main(case)
