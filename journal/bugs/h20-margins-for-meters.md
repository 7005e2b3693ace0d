# H20: a metered substance in a periodic world took thousands of times its memory

**How it showed.** A periodic channel of 400 x 8 x 8 voxels, which is 200 KB of values, allowed one move of 150 voxels. Each node held 1.1 GB at step 0, and more nodes did not help.
With 3 x 3 x 1,000 thin voxels and ordinary moves, nodes grew past 6 GB and never stepped. An independent tester of the core found it with a fuzzer of settings.

**The cause.** A meter is read where its agent was a step ago, so a node holds the means within one move of its tile. That margin was one number, the most voxels on any axis.
Nothing cut it short on a periodic axis, so 8 voxels were held 39 times over. The substance's own grid, and every array of its solver, had the same margin, since the means were summed from it.

**The fix.** Only the grid of means has a margin for meters. There is one for each axis, which on a periodic axis stops growing when the whole period is held.
A node sums the means of its own tiles, and after the last sub-step sends them to the nodes that hold them. No bit changes.

**The test.** `Solver.LongMovesAddAtMostTheWholeGridOfMeansToANode`, in `tests/unit/solver/layouts_test.cpp`, has a channel, a cube and thin voxels, on 1, 2 and 8 nodes.

**What it cost.** One more round of messages in each advance of a metered substance. In return, the solver's cycles exchange the usual margin and not the wide one.
A model whose moves can cross the world still has the whole grid of means on each node, in every step.
