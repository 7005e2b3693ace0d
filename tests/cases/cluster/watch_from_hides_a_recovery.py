"""Two disks are lost at step 300, and the run goes back to an earlier step; `halo watch --from 300` tells
steps 300 and 310, but not the recovery between them.

Class: broken promise
Promise: P23 ("the same recoveries between them"). commands.md excuses it, but docs/promises.md says that the
  stronger promise stands.
"""

import time

from _rig import CONTROL, Cluster, compiled, events, main


def between(told):
    steps = [event.get("step") if event["event"] == "saved" else None for event in told]
    return [
        event["from_step"]
        for event in told[steps.index(300) : steps.index(310)]
        if event["event"] == "recovery"
    ]


def case(folder):
    c = Cluster(folder, 5)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=300", "--nodes=5", "--save-every=100")
    c.finish(run), time.sleep(15)
    lost = next(iter(c.files(run, 300).values()))[: 1 if CONTROL else 2]
    c.kill(*c.nodes), c.wipe(*lost), c.start(), c.await_nodes()
    c.call("resume", "--steps=310", "--watch", "--json", seconds=120, must=True)
    whole, late = (
        between(events(c.call("watch", "--json", "--run", run, *words, must=True).stdout))
        for words in ([], ["--from", 300])
    )
    text = (
        f"between steps 300 and 310 a whole watch is told of recoveries to {whole}, and one from 300 of "
        f"{late}"
    )
    return ("ok", text) if whole == late else text


main(case)
