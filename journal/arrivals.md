# Knowing that all arrivals are in

**The problem.** A node may not step until it has every migrant, ghost and letter of the last state. A
barrier would say so, but would make every step as slow as the slowest machine's worst moment.

## One frame to each peer

A peer is a node within a radius plus the longest move, or within the grids' margin. It gets one frame a
step, even if empty, so nothing needs counting. LAMMPS-style exchange takes two rounds, migrants and then
ghosts. Here the old owner also sends a migrant as a *loose ghost* to each node near where it lands, which
saves the second round and half the messages.

Frames are numbered on each link, so one that is lost is noticed at the next. A node is never more than one
step ahead of a peer, so no queue holds more than two frames, and nothing has to push back.

## Letters to an agent that has just left

| Option | Cost |
| --- | --- |
| Send the letter to every node that the recipient could reach | No second round, but to all nodes if moves are unbounded |
| Forward after the step | The neighbour waits for our whole interior, so nothing overlaps |
| **Forward from the loop, while the interior is stepped** | A small second frame, only where migrants went |

Only border blocks can lose an agent to another node, or write to one that is lost. So once the border is
done the list of emigrants is final, and the forwarder needs nothing that the interior touches. A node
knows whom to wait for: those that sent it migrants. These were compared on paper; only the last was built.

## Moves of any length

With no declared limit, any node may send to any other. Migrants still go straight to their new owner.

| Option | Frames a node sends in a step |
| --- | --- |
| An empty frame to everyone | All nodes, even when nobody jumps |
| Acknowledge each frame, then a barrier | One round trip, and then the tree |
| **Count the frames up a tree, and hand each node its total** | The tree alone, while the frames travel |

The counts are sparse, and the fan-out is 32, so 1,000 nodes are two levels. It is a barrier in effect, and
every block is a border block, so nothing overlaps. That open problem is still open. What it costs on real
machines is in [earlier-clusters.md](earlier-clusters.md).

## Stable rows without a search

Matching this step's border to last step's by hash map cost nine times the codec in the first
measurements. A table of ghosts belongs to one block and one peer, and each row remembers the agent's place
in the block. Agents keep their places, so matching is one comparison of ids. An agent that was moved to
fill a hole fails it, and is sent whole once.

## A new layout

Routing a step's migrants by the next layout would have made a hand-over free of rounds, but would have put
two layouts in every path above. Instead a state is completed under the old layout, parcels go from old
owners to new, and peers introduce their ghosts as they do at the start. It involves only the nodes whose
space changes, and their peers.

## The bug that the first test found

Letters know only their recipient's *block* until they are delivered. Blocks were cut anew just before
delivery, so a recipient that had moved across the new cut lost its letters. Nine of 124 cases differed from
the reference. Delivery now comes first.
