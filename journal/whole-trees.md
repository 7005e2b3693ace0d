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
| **Read all agents of the chosen kinds** | One pass. `--box` no longer saves memory: 64 bytes for each agent |

None was timed. A state whose joints outgrow one machine would need them spilled, as VTKHDF's lines are.
