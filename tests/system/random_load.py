"""Users who submit, import, watch, stop, resume and forget runs at random, whatever the cluster's state."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from recorded_clients import FAR

TIMEOUT_S = 8
MOST_RUNS = 5


class RandomLoad:
    """Works in the background while it is used in `with`."""

    def __init__(self, attack, seed):
        self.attack, self.clients = attack, attack.clients
        self.draw = random.Random(seed)
        self._ending = threading.Event()

    def __enter__(self):
        self._ending.clear()
        self._pool = ThreadPoolExecutor(1)
        self._work = self._pool.submit(self._run)
        return self

    def __exit__(self, *_):
        self._ending.set()
        self._pool.shutdown()
        self._work.result()

    def _run(self):
        while not self._ending.wait(self.draw.uniform(0.05, 0.6)):
            self.attack.confirmed.check_names()
            machine = self.draw.choice([None, *self.attack.cluster.nodes])
            where = {"at": machine if machine and machine.running() else None, "timeout_s": TIMEOUT_S}
            if status := self.clients.status(**where):
                self._act(status["runs"], where)

    def _act(self, listed, where):
        runs = [self.clients.runs[name] for name in listed]
        if runs and listed[runs[-1].name]["phase"] == "RUN_ACTIVE":
            return self._attend(runs[-1], where)
        choice = self.draw.random()
        if len(runs) > MOST_RUNS or (runs and choice < 0.15):
            self.clients.forget(self.draw.choice(runs), **where)
        elif runs and choice < 0.6:
            run = self.draw.choice(runs)
            self.clients.resume(run, self._last_step(int(listed[run.name].get("saved_step", 0))), **where)
        else:
            copies = ["--copies", self.draw.choice([2, 2, 3])]
            self.clients.submit(self._last_step(0), *copies, imported=self.draw.random() < 0.5, **where)

    def _attend(self, run, where):
        if sum(watcher.popen.poll() is None for watcher in run.watchers) < 2:
            self.clients.watch(run)
        elif self.draw.random() < 0.2:
            self.clients.stop(run, *self.draw.choice([[], ["--now"]]), **where)

    def _last_step(self, reached):
        return self.draw.choice([FAR, reached + self.draw.randrange(1, 200)])
