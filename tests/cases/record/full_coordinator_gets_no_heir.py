"""The state nearly fills three nodes, and a spare of the same size waits. The coordinator is drained: the
spare is not made its heir, but joins, and the drain then waits for good, as "the other nodes lack the
memory". Any other node is at least given that spare as its heir.

Class: broken promise
Promise: P101 (so does the coordinator), P19 (every machine can be replaced in turn); draining.md has a node
  that "starts while a drain waits for memory" become the heir
Cause: a coordinator can have an heir only after it has resigned (Departures::find_heir). But
  way_without_heir returns `glide` for a state over `comfortable_fill` before it asks may_resign
  (src/cluster/coordinator/epochs/departures.cpp), and that glide never has the room.
Control: the nodes are 83% full, and not 93%.
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, said, sets, until


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 3, spare=1)
    c.start(memory_limit="64MiB")
    c.await_nodes()
    plants = 400000 if CONTROL else 450000
    model = sets(plants=plants, side=3000, clocks=400, nap_us=500, grid=0, lag=0, swarms=0, records=0)
    watcher = c.watch(c.submit(plugin, "--seed=1", "--steps=100000", "--save-every=50", *model))
    c.start(4, spare=True, memory_limit="64MiB")
    c.await_nodes(4)
    until(lambda: watcher.last() >= 50, 120, "saved step")
    if c.stepping() != [1, 2, 3] or c.leader() == 4 or watcher.of("recovery"):
        raise NotSetUp("the run is not on the first three nodes")
    sizes = [round(int(node.get("memory_bytes", 0)) / 2**20, 1) for node in c.states().values()]
    reply = c.call("drain", c.address(c.leader()), seconds=75)
    told = said(c.logs(), r"to hand its|takes? over|is on \d+ nodes")
    text = f"with {sizes} MiB of 20 in use, the drain's {reply.brief}; the logs say {told}"
    # An heir that was tried may fail for its neighbours' lack of memory, as draining.md allows.
    return text if reply.returncode != 0 and not said(c.logs(), "to hand its") else ("ok", text)


main(case)
