"""Two nodes of five are on shared storage; `saved` says "2 copies on one shared file system" of a step with
shards that are not on it.

Class: broken promise
Promise: P79, P10; commands.md: a step on shared storage outlives "the loss of any machines"
"""

from _rig import CONTROL, HERE, Cluster, NotSetUp, compiled, main, sh


def case(folder):
    c, shared = Cluster(folder, 5), {1, 2, 3, 4, 5} if CONTROL else {4, 5}
    sh(f"cc -shared -fPIC -o {folder}/shared.so {HERE}/shared_mount.c -ldl")
    c.envs = {n: {"LD_PRELOAD": str(folder / "shared.so")} for n in shared}
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=50", "--save-every=0", "--nodes=5")
    saved = [event for event in c.finish(run) if event["event"] == "saved"][-1]
    told, shards = {key: saved[key] for key in ("copies", "machines", "storage")}, c.files(run, 50)
    if not shards:
        raise NotSetUp("no shard was found")
    places = min(len(set(nodes) - shared) + bool(set(nodes) & shared) for nodes in shards.values())
    elsewhere = [name for name, nodes in shards.items() if not set(nodes) & shared]
    if saved["storage"] == "shared" and elsewhere or saved["machines"] > places:
        return (
            f"the event says {told}, but {len(elsewhere)} of {len(shards)} shards are on neither of the "
            f"shared nodes {sorted(shared)}: {shards}"
        )
    return "ok", f"the event says {told}, which is so"


main(case)
