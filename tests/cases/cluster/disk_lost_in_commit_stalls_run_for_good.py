"""Three nodes are on shared storage and one has a disk; that machine dies while a step is committed, and the
run never saves another step, even after `recover --gone`.

Class: hang
Promise: P31, P39; commands.md: a step is confirmed when it is "on shared storage"

With `--memory`, there are two disks and three nodes on tmpfs with `--allow-memory`: "Memory then takes what
no disk does". The control kills the machine just after the step is announced.
"""

import sys
import time

from _rig import CONTROL, HERE, Cluster, NotSetUp, compiled, main, sets, sh, until

MEMORY = "--memory" in sys.argv
VICTIM, EVERY = 4, 20


def case(folder):
    c, model = Cluster(folder, 5, in_memory=[1, 2, 3]) if MEMORY else Cluster(folder, 4), compiled(folder)
    for name in ("hang", "shared_mount"):
        sh(f"cc -O2 -shared -fPIC -o {folder}/{name}.so {HERE}/{name}.c -ldl")
    if MEMORY:
        c.env["HALO_ALLOW_MEMORY"] = "1"
    else:
        c.envs = {n: {"LD_PRELOAD": f"{folder}/shared_mount.so"} for n in (1, 2, 3)}
    c.envs[VICTIM] = {
        "LD_PRELOAD": f"{folder}/hang.so",
        "HANG_UNDER": str(c.data(VICTIM) / "entries"),
        "HANG_WHILE": f"{folder}/hang",
    }
    c.start(1, 2, 3), c.await_nodes(3), c.start(*c.nodes[3:]), c.await_nodes()
    words = ("--seed=1", "--steps=1000000", f"--save-every={EVERY}", f"--nodes={len(c.nodes)}")
    watcher = c.watch(run := c.submit(model, *words, *sets(nap_us=50000)))
    leader, slow = c.leader(), folder / "hang.all"
    until(lambda: watcher.last() >= EVERY, 60, "saved step")

    # The machine's last write, that of the step's metadata file, is under way as it dies.
    for _ in range(8):
        step, end = watcher.last() + 2 * EVERY, time.time() + 60
        vault = c.path(VICTIM, run, "")
        while not any(vault.glob(f"{step}-*.manifest")) and watcher.last() < step and time.time() < end:
            time.sleep(0.0002)
        slow.touch()
        until(lambda step=step: f"step {step} is saved" in c.log(leader), 60, "commit")
        if CONTROL:
            slow.unlink()
            until(lambda step=step: watcher.last() >= step, 60, "announcement")
        if CONTROL or not until(lambda step=step: watcher.last() >= step, 0.5):
            break
        slow.unlink()
    if not watcher.of("saved")[-1]["durable"]:
        raise NotSetUp("the step is not durable")
    c.kill(VICTIM)
    if until(lambda: watcher.last() > step, 45):
        return "ok", "the others go on saving steps"
    c.call("cluster", "recover", "--gone", c.address(VICTIM), must=True)
    after = "only" if until(lambda: watcher.last() > step, 10) else "nor"
    return f"no step is saved for 45 s, {after} after `recover --gone`: {c.call('status').stdout[:230]}"


main(case)
