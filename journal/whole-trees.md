# SWC: whole trees, and no default radius

**The problem.** A model whose field is `radius` got the radius 0.5 at every point, and `--box`, which halo itself advised, cut 381 of 400 trees.

**Thickness.** A kind's top-level `diameter` is taken, as before. Otherwise it must have exactly one field that is called `diameter` or `radius`, in any part. To prefer `radius` at the top would
take a sensing radius over `segment.diameter`, and to take the first of two is a guess. SWC refuses only if a tree that it writes has such an agent, so a kind of signals needs no size.
In VTKHDF the diameter is NaN, since a refusal would also cost the agents and grids, which need none.

**The box** chooses roots, and each tree is written whole.

| Option | |
| --- | --- |
| Read a margin round the box | An axon can cross the world, and nothing in the box shows that it goes on |
| Scan again until no tree grows | A pass for each level of a tree |
| Hold all agents of the chosen kinds | Built first. One pass, but 64 bytes for each agent: 2.5 TB for 40 billion. `--box` is the only way to get a tree out of such a run, and was lost |
| Spill them, as VTKHDF's lines are | As much disk, and a tree's points are still joined level by level |
| **Hold a margin round the box, and let a second scan say whether a tree crosses it** | Chosen |

Nothing in the box shows that a tree goes on, but a scan of the whole step does, and holds nothing: it looks for an agent beyond the margin that is the child of a tree's point,
or the parent of what was taken for an orphan. Then the margin is doubled. It starts as the box's longest side, and at least 1/256 of the world's, so there are at most 9 tries.
An axon that crosses the world still brings all of it into memory.

For 2 million points in 100,000 trees and a box with 109 roots, three runs each in turn, the files were the same. Holding all took 260, 242, 245 MB and 1.15, 1.14, 1.26 processor seconds.
With the margin it takes 158, 159, 159 MB and 1.06, 1.08, 1.10 s: the second scan costs less than the sorting that it spares.
