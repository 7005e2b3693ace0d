"""Two of four nodes are paused, one after the other, and each time the run recovers and stores checkpoints.
Then a third is killed. The coordinator, which has had no fault, takes the three for a fault of its own and
passes its role on. That drops the checkpoints, and a run with `--save-every` goes back to its last announced
step, here its first.

Class: broken promise
Promise: P99 (such a run "goes back only to the last of them when a node other than the coordinator is lost")
Cause: `Blame::streak_` ends only in `Launcher::note_progress`, which `RunJob::take` does not call for an
  unannounced checkpoint. So `Blame::suspects_coordinator` adds up faults that are any time apart.

In the control the first two nodes are killed and started again, and not paused.
"""

import re

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=100000", "--save-every=50000", *sets(nap_us=30000))
    watcher, leader = c.watch(run), c.leader()
    *paused, killed = [n for n in c.nodes if n != leader]
    until(lambda: watcher.last("progress") > 20, 60, "stepping run")

    def checkpoints():
        return [int(step) for step in re.findall(r"step (\d+) is stored, in case", c.log(leader))]

    for faults, n in enumerate(paused):
        c.kill(n) if CONTROL else c.pause(n)
        until(lambda faults=faults: len(watcher.of("recovery")) > faults, 60, "recovery")
        c.start(n) if CONTROL else c.wake(n)
        c.await_nodes()
        due = watcher.last("progress") + 300
        until(lambda due=due: max(checkpoints(), default=0) > due, 100, "later checkpoint")
    if c.leader() != leader or len(watcher.of("recovery")) != 2:
        raise NotSetUp("there was another fault")

    stored = checkpoints()[-1]
    c.kill(killed)
    until(lambda: len(watcher.of("recovery")) > 2, 60, "third recovery")
    heard = len(watcher.events)
    steps = until(
        lambda: [event["step"] for event in watcher.events[heard + 3 :] if event["event"] == "progress"],
        60,
        "step",
    )
    if steps[0] < stored:
        return (
            f"step {stored} was stored, and the run is back at step {steps[0]}: {watcher.of('recovery')[-1]}"
        )
    return "ok", f"step {stored} was stored, and the run went on from there"


main(case)
