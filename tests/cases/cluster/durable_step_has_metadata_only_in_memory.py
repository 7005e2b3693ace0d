"""The two machines with disks die during a commit; clients are then told "2 machines, disk, durable" and
`done` of a step that only memory lists.

Class: lost data
Promise: P10, P11, P79
"""

import signal
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c, disks = Cluster(folder, 5, in_memory=[1, 2, 3]), [4, 5]
    c.start(1, 2, 3), c.await_nodes(3), c.start(*disks), c.await_nodes()
    model = compiled(folder)
    for seed in range(8):
        run = c.submit(
            model,
            f"--seed={seed}",
            "--steps=30",
            "--save-every=0",
            "--nodes=5",
            "--forget-earlier",
            *sets(nap_us=200000),
        )
        watcher, logged = c.watch(run), {n: len(c.log(n)) for n in c.nodes}
        until(lambda watcher=watcher: watcher.last("progress") >= 20, 60, "progress")
        state = c.data(c.leader()) / "keeper" / "state"
        end = time.time() + 30
        while (
            not any(set(disks) <= set(nodes) for nodes in c.files(run, 30, ending=".manifest").values())
            and time.time() < end
        ):
            time.sleep(0.0002)
        before, end = (
            state.stat().st_mtime_ns,
            time.time() + 2,
        )  # The next write of that file is the step's commit.
        while state.stat().st_mtime_ns == before and time.time() < end:
            time.sleep(0.0002)
        if CONTROL:
            until(lambda watcher=watcher: watcher.of("done"), 30, "end")
        for n in disks:
            c.procs[n].send_signal(signal.SIGSTOP)
        c.kill(*disks)
        until(lambda watcher=watcher: watcher.of("done"), 15)

        def size(n, name):
            return (c.data(n) / name).stat().st_size  # The step adds about 1,000 bytes to both files.

        def noted(run=run):
            return any(
                size(n, name) > size(1, name) - 500
                for n in disks
                for name in (f"entries/{run:016x}", "keeper/state")
            )

        if watcher.of("done") and watcher.of("saved")[-1]["durable"] and (CONTROL or not noted()):
            break
        is_committed = any("step 30 is saved" in c.log(n)[logged[n] :] for n in (1, 2, 3))
        if is_committed and not watcher.of("saved") and not watcher.of("done") and not noted():
            c.start(*disks)  # The step is rightly withheld until they are back.
            until(lambda watcher=watcher: watcher.of("done"), 90, "end")
            break
        c.start(*disks), c.await_nodes(), c.call("stop", "--now")
    else:
        raise NotSetUp("the commit was never hit")
    told = {key: watcher.of("saved")[-1][key] for key in ("step", "machines", "storage", "durable")}
    earlier = len(watcher.of("recovery"))
    c.kill(1, 2, 3), c.wipe(1, 2, 3), c.start(), time.sleep(3)
    c.call(
        "cluster",
        "recover",
        "--via",
        c.address(4),
        "--gone",
        *map(c.address, (1, 2, 3)),
        seconds=120,
        must=True,
    )
    if recoveries := [event for event in c.finish(run) if event["event"] == "recovery"][earlier:]:
        return (
            f"a client was told {told} and `done`; after a power cut, with both disks sound, the run "
            f"has {recoveries}"
        )
    return "ok", "the step has outlived the power cut"


main(case, 380)
