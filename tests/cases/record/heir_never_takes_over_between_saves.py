"""A run on three machines with --copies 3, or on two with the usual two, saves every few steps. Its first
node is drained, with a spare there and no fault. The spare catches up and never takes over, so the drain
does not end while the run lasts. A SIGTERM waits three quarters of its grace period, and all then restore.

Class: hang
Promise: P62 and P101 (a leaving node hands its region to a spare), P19 (every machine can be replaced in
  turn), P81 (nothing says what the drain waits for)
Cause: where the others are too few without the leaver, Departures::review clears the set of nodes that go
  (src/cluster/coordinator/epochs/departures.cpp, `if (!are_enough)`), though the leaver has an heir. So each
  save names the first node for the global values (Roster::first_staying), and Epoch::can_take_over waits for
  a moment with no such save. If saves are nearer together than the steps that are planned ahead, there is
  none.
Control: the run saves every 100 steps.
"""

from _rig import CONTROL, NotSetUp, begun, main, said, until


def case(folder):
    words = ["--steps=10000000", "--copies=3", f"--save-every={100 if CONTROL else 2}"]
    c, watcher = begun(folder, 3, spares=1, words=words, nap_us=20000, records=0)
    until(lambda: watcher.last() >= 100, 90, "saved step")
    before = watcher.last()
    reply = c.call("drain", c.address(1), seconds=90)
    if watcher.of("recovery"):
        raise NotSetUp("there was a fault")
    told = said(c.logs(), "hand its region|takes? over")
    text = f"the drain's {reply.brief}; the run went from {before} to {watcher.last()}; the logs say {told}"
    return text if reply.returncode != 0 else ("ok", text)


main(case)
