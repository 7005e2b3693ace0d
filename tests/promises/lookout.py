"""Follows what the clients are told, so that the fault driver can aim, and can tell that a run goes on."""

import threading
import time
from collections import Counter, defaultdict


class Lookout:
    def __init__(self, caller):
        self.status = {"coordinator": "", "runs": []}
        self._changed = threading.Condition()
        self._counts = Counter()
        self._latest = defaultdict(int)  # run -> saved step
        caller.listeners.append(self._hear)

    def _hear(self, call, event):
        with self._changed:
            if call.verb == "status":
                self.status = event
            elif event.get("event") == "saved" and event["step"] > self._latest[call.run]:
                self._latest[call.run] = event["step"]
                self._counts["saved"] += 1
            elif event.get("event") in ("recovery", "submitted") and call.client in (
                "steady watcher",
                "operator",
            ):
                self._counts[event["event"]] += 1
            self._changed.notify_all()

    def latest(self, run):
        """The last saved step that any client has heard of."""
        with self._changed:
            return self._latest[run]

    def wait_for(self, news, seconds, times=1):
        """`news` is saved, recovery or submitted. Returns whether it came."""
        with self._changed:
            goal = self._counts[news] + times
            return self._changed.wait_for(lambda: self._counts[news] >= goal, seconds)


def wait_until(condition, seconds, rest_s):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(rest_s)
    return True
