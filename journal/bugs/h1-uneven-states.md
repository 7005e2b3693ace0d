# H1: an uneven state failed on nodes that had room for it

The review of 1c83617 found the first cases.

**How it showed.** A run `--from` an archive whose cells had gathered at one end failed on the four nodes that had made it: one was given 94.5 MiB, and had room for 62.5.
At 1c83617 losing or adding a machine did the same to a small tissue in a large world. Those cases later held, but only because the pieces' boxes enclosed the tissue, and nodes now join
without a restore. With a hundred stray cells elsewhere, or a first state in a corner that `world.populated` does not name, the run failed as before.

**Cause.** Every first layout was a guess, which took each old region or the whole populated box as evenly filled. One node that overflowed ended the run, however empty the others were.
A restoring node did not look at its memory until it held its whole region.

**Fix.** The guess stays, since it is free and keeps survivors near their disks. What is new is what follows when it is wrong ([shortages.hpp](../../src/cluster/coordinator/epochs/shortages.hpp)).

- A restore stops as soon as its region is too large, as making a first state already did.
- After any shortage a *mapping* epoch has each node read its region, or populate it, and keep only a sample of places ([memory_map.hpp](../../src/step/memory_map.hpp)). The next epoch is cut afresh from those maps, with every node equally full.
- A node that overflows between two saves ends the epoch. The next saves at the step before, and is laid out again there.
- The recomputing of lost saves and history does all this too.
- The run ends if all nodes are nearly full, or after three tries that get no farther. If the members have less memory than they once had for this run, which the record remembers, it waits for machines instead.
- A node whose allocations fail twice is set aside. A node's default limit also heeds `ulimit -d` and `-v`.

**Why not the parcels' boxes.** They are in the pieces' indexes, and would need no mapping. But a parcel's box is its block's, which may be nearly empty; an import's rows are in no order, so each of its
parcels covers the world; and a state that the model makes has no parcels. One mechanism serves all three, and saves of every version.

**Tests.** `UnevenMemory` in `tests/unit/cluster`, and `test_uneven_memory.py`. Once, 150 random schedules in the simulator also ended with the reference's bits: 4 to 11 nodes, equal or not, 40 to 85% full,
huddles of any size that gather or rest, and a loss, a restart, a join or a tiny joiner.

**Cost.** Nothing where the guess fits, but for a look at the memory after each parcel. Otherwise part of a restore, one reading of the state, and a restore in which little is on the nodes' own disks.
A state that fits nowhere is mapped, up to the cluster's memory, before its run fails. A run that is laid out again may announce a saved step that nobody asked for.
A run that outgrows a cluster from which machines were lost now waits, where it failed. There are two new fields in `Begin`, a new kind of `Trouble`, and one new field in a run's record.

**The attack.** Somebody else tried sheets, lines, points, a huddle that travels, grids and readings on real processes, and faults in the middle of a gathering in the simulator. Those held.
Two things did not: what a gathering run had lost was never recomputed, and a run waited for a machine that had been drained. Both are mended, and have tests.

**Two more.** An independent tester of the core saw each of these once, and both could be repeated.

- *A line in a world 10^9 radii wide did not fit* nodes that would have been half full. The map was right, but it was cut by the balancer's code, which blurs each box to a millionth of the box that it cuts.
  That also chose the axis by variance, which rounding or a few strays decide. `evenly_filled` now finds each cut by halving, across the axis on which the middle half of the bytes is longest.
- *`populate` was blamed for the engine's memory* when one plot held every agent. A node kept all of the plot's agents in its region before it looked at their size, so the watchdog saw one call outgrow the limit.
  Once they pass the node's budget they are now only counted, and the shortage is an ordinary one. That alone was not enough: their one growing array took over twice its size, so they now wait in arrays of 4 MiB.

The tests are `EvenlyFilled`, `test_a_short_line_in_a_vast_world_is_shared_out` and `test_populate_is_not_blamed_for_the_agents_of_one_full_plot`. Only layouts that follow a shortage change.

**Flat layers.** An independent tester of those two fixes found that two flat layers, or six lines, did not fit nodes that would have been 55 to 61% full, depending on the seed. For the lines, the new choice
of the axis had caused it. `evenly_filled` took every box of the map as evenly filled, even on an axis on which it has no extent. A cut fell inside such a box, and the whole layer went to its lower side.
A cut that meets flat boxes with over 1% of the bytes now goes to their better side, and the axis whose cut misses its share least is taken. That costs two more searches for each cut, after a shortage only.
The same tester saw a need of "about inf times the memory": the sampled plots were not counted as made, and now are.
The tests are `DoesNotCountOnCuttingWhatIsFlat`, `test_two_flat_layers_are_shared_out` and `test_the_need_is_told_when_the_sampled_plots_alone_do_not_fit`.
Each cut is still chosen without looking ahead, so a state of a few heavy points may be shared out less evenly than it could be.

**What remains.** One layout holds both ends of a step. So a single step that takes most agents to one place still ends a run, and so do more agents on one point than a node holds. `test_one_step_may_take_most_agents_to_one_corner` is expected to fail.
