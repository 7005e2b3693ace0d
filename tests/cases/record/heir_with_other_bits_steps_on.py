"""A spare whose machine computes other bits is found out by its digest, is then given a region all the
same, and the run announces wrong steps and ends with 0.

Promise: P1, no fault gives a wrong answer
"""

from _rig import CONTROL, HERE, NotSetUp, begun, events, follower, halo, main, sh, until


def case(folder):
    sh(f"cc -shared -fPIC -O1 -o {folder}/other_bits.so {HERE}/_other_bits.c -ldl")
    c, watcher = begun(folder, 4, later=1, words=["--steps=900", "--save-every=50"], nap_us=30000)
    if not CONTROL:
        c.envs[5] = {"LD_PRELOAD": f"{folder}/other_bits.so"}
    c.start(5, spare=True), c.await_nodes(5)
    until(lambda: watcher.last() >= 100, 60, "saved step")
    c.call("drain", c.address(follower(c)), must=True, seconds=120)
    until(lambda: watcher.process.poll() is not None, 150, "end of the run")
    if not CONTROL and "an heir has digest" not in c.logs():
        raise NotSetUp("the spare was not found out")
    truth = {
        e["step"]: e["digest"]
        for e in events(
            halo(
                "reference",
                folder / "marsh.so",
                "--seed=1",
                "--steps=900",
                "--save-every=1",
                "--json",
                must=True,
            ).stdout
        )
        if e["event"] == "state"
    }
    wrong = [event["step"] for event in watcher.of("saved") if event["digest"] != truth[event["step"]]]
    text = (
        f"after {[event['reason'][:70] for event in watcher.of('recovery')]}, watch ended with "
        f"{watcher.process.returncode}, and the saved steps {wrong} had wrong digests"
    )
    return text if wrong else ("ok", text)


main(case)
