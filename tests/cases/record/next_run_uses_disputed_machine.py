"""A spare is found to compute other bits, and is kept out of the run. The next run gives it a region, ends
with 0 and a wrong digest, and warns of nothing.

Class: wrong answer
Promise: P1, no fault gives a wrong answer
Cause: disputed nodes are listed for one run (src/cluster/coordinator/suspects/disputes.cpp), and the spare
  has counted as an ordinary node since it was named an heir.
Control: the spare is sound.
"""

from _rig import CONTROL, HERE, NotSetUp, begun, events, follower, halo, main, sh, until


def case(folder):
    sh(f"cc -shared -fPIC -O1 -o {folder}/other_bits.so {HERE}/_other_bits.c -ldl")
    c, watcher = begun(folder, 4, later=1, words=["--steps=100000", "--save-every=50"], nap_us=30000)
    if not CONTROL:
        c.envs[5] = {"LD_PRELOAD": f"{folder}/other_bits.so"}
    c.start(5, spare=True), c.await_nodes(5)
    until(lambda: watcher.last() >= 100, 60, "saved step")
    c.call("drain", c.address(follower(c)), must=True, seconds=120)
    if not CONTROL and "an heir has digest" not in c.logs():
        raise NotSetUp("the spare was not found out")
    c.call("stop", must=True)
    words = [folder / "marsh.so", "--seed=2", "--steps=100", "--save-every=100"]
    run = c.submit(*words)
    digest = [event["digest"] for event in c.finish(run) if event["event"] == "saved"][-1]
    reference = halo("reference", *words, "--json", must=True)
    truth = [event["digest"] for event in events(reference.stdout) if event["event"] == "state"][-1]
    text = f"the next run has {digest}, the reference {truth}; warning: {c.run_status(run).get('warning')!r}"
    return ("ok", text) if digest == truth else text


main(case)
