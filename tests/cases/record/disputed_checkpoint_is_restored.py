"""A machine that computes other bits joins a run, and is found out when it is drained, before any step of its
has been announced. The run goes back only to the checkpoint which that machine has just computed, announces
wrong steps, and ends with 0. `halo verify`, which the warning recommends, passes.

Class: wrong answer
Promise: P1, no fault gives a wrong answer
Cause: a dispute (src/cluster/coordinator/suspects/disputes.cpp) keeps both machines out, but gives up no
  checkpoint in which they had a part. The heir's own is always one.
Control: the machine is sound.
"""

from _rig import CONTROL, HERE, NotSetUp, begun, events, halo, main, sh, until


def case(folder):
    sh(f"cc -shared -fPIC -O1 -o {folder}/other_bits.so {HERE}/_other_bits.c -ldl")
    words = ["--steps=2000", "--save-every=2000"]
    c, watcher = begun(folder, 4, spares=1, later=1, words=words, nap_us=30000)
    if not CONTROL:
        c.envs[6] = {"LD_PRELOAD": f"{folder}/other_bits.so"}
    c.start(6)
    until(lambda: int(c.states().get(6, {}).get("agents", 0)) > 80, 60, "share for the newcomer")
    c.call("drain", c.address(6), must=True, seconds=120)
    if not CONTROL and ("an heir has digest" not in c.logs() or watcher.of("saved")):
        raise NotSetUp("the machine was not found out before the first announced step")
    until(lambda: watcher.process.poll() is not None, 200, "end of the run")
    reference = halo("reference", folder / "marsh.so", "--seed=1", *words, "--json", must=True)
    truth = [event["digest"] for event in events(reference.stdout) if event["event"] == "state"][-1]
    digest = watcher.of("saved")[-1]["digest"]
    text = (
        f"after {[event['reason'][:70] for event in watcher.of('recovery')]}, watch ended with "
        f"{watcher.process.returncode} and digest {digest}; the reference has {truth}; "
        f"verify ends with {c.call('verify').returncode}"
    )
    return ("ok", text) if digest == truth else text


main(case)
