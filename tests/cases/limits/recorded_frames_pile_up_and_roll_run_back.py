"""A run records a frame in each step, faster than one node's disk takes them; that node steps on and piles
a dozen frames up in memory, and the run rolls back for "lack of memory", with no fault, although its state
fills a third of the room.

Promise: recording.md ("They wait in a few megabytes of memory, and beyond that on the node's disk"; "A
node holds a frame of its region in memory"); P41; P36
"""

from _rig import CONTROL, HERE, Cluster, main, sh, until


def case(folder):
    sh(f"gcc -O2 -shared -fPIC -o {folder}/slow.so {HERE}/_slow.c -ldl")
    c = Cluster(folder, 3)
    c.envs[3] = {
        "LD_PRELOAD": f"{folder}/slow.so",
        "SLOW_UNDER": f"{c.data(3)}/",
        "SLOW_WHILE": str(folder),
        "SLOW_RATE": "30e6",
    }
    c.start(memory_limit="400MiB"), c.await_nodes()
    frames = [] if CONTROL else ["--frames", "every=1"]
    watcher = c.watch(
        c.submit(
            "spheres",
            "--seed=1",
            "--steps=100000",
            "--save-every=100000",
            "--nodes=3",
            "--set=side=72",
            *frames,
        )
    )
    until(
        lambda: watcher.last("progress") >= 20
        or watcher.of("recovery")
        or watcher.process.poll() is not None,
        200,
        "step 20",
    )
    if not watcher.of("recovery") and watcher.process.poll() is None:
        return "ok", f"20 steps with no rollback, in at most {c.peak_mib(3)} MiB"
    return (
        f"with no fault, the run went back: {[event['reason'] for event in watcher.of('recovery')]}; "
        f"the node took {c.peak_mib(3)} MiB"
    )


main(case)
