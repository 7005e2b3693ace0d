"""The target on one machine: its seconds are kept, and its bytes are divided by 100.

16 nodes and four spares. A step takes 0.3 s, most of it asleep. A region saves as 13 MB, which cross a
link in 8 s. It takes about four cores. With SLOW_SAVES=1 the nodes that stay have slower links, so that a
save takes over 20 s, and one is announced every 390 steps.
"""

import os
import threading
import time

from _rig import Cluster, Watcher, compiled, events, halo, sets, until

SIZE, SPARES = 16, 4
MARSH = dict(plants=4960000, side=6000, clocks=3200, grid=0, leaps=0, swarms=0, records=0, lag=0)
SEED, SLOW_SAVES = int(os.environ.get("SEED", 1)), "SLOW_SAVES" in os.environ
LINK = "tbf rate {}mbit burst 32k latency 20ms".format


class Target:
    def __init__(self, folder):
        self.plugin, self.seen = compiled(folder), []
        self.c = c = Cluster(folder, SIZE, spare=SPARES)
        for n in range(1, SIZE + SPARES + 1):
            c.shape(n, LINK(8 if SLOW_SAVES and n <= SIZE else 13))
            c.start(n, memory_limit="360MiB", spare=n > SIZE)
        c.await_nodes(SIZE + SPARES)
        run = c.submit(
            self.plugin,
            f"--seed={SEED}",
            "--steps=100000",
            f"--nodes={SIZE}",
            *["--save-every=390"] * SLOW_SAVES,
            *sets(nap_us=1250, **MARSH),
        )
        self.watcher = Watcher(c, ["watch", "--json", "--run", run], hear=self.hear)
        until(lambda: self.watcher.last() > 0, 240 + 300 * SLOW_SAVES, "saved step")
        time.sleep(40)
        self.calm_pace = self.pace(self.seen[1][0], time.time())  # with a save in it

    def hear(self, event):
        if event["event"] == "progress" and event["step"] > 0:
            self.seen.append((time.time(), event["step"]))

    def step_at(self, moment):
        return [step for at, step in self.seen if at <= moment][-1]

    def pace(self, began, ended):
        return (self.step_at(ended) - self.step_at(began)) / (ended - began)

    def victim(self, draws):
        """Any node that steps, the coordinator too."""
        return draws.choice(until(self.c.stepping, 60, "node that steps"))

    def replace(self, n):
        """The machine is gone with its disk, and a new one starts as a spare 5 s later."""
        self.c.kill(n), self.c.wipe(n)
        threading.Timer(5, lambda: self.c.start(n, spare=True)).start()

    def is_right(self, folder):
        """Whether the last saved step has the digest of an undisturbed run."""
        last = self.watcher.of("saved")[-1]
        self.c.kill(*filter(self.c.alive, list(self.c.procs)))
        calm = halo(
            "run",
            self.plugin,
            f"--seed={SEED}",
            f"--steps={last['step']}",
            "--save-every=0",
            "--dir",
            folder / "calm",
            "--json",
            *sets(**MARSH),
            seconds=240,
            must=True,
        )
        return events(calm.stdout)[-1]["digest"] == last["digest"]
