# Retraction, pruning and cylinders

**The problem.** A segment that died broke its parent's link, which fails the run. So no study of pruning could use the library.

| How a tree loses a part | |
| --- | --- |
| `move` forgives a missing daughter, and an orphan dies | No new call. But a link that a mistake has broken would then pass for pruning, and saved steps would hold pieces with no root |
| A visible flag, which each segment reads from its parent | A ghost's byte and a read in every step, for a rare event |
| **Only tips die, and messages carry the news** | Chosen. A segment with no message stays on the lanes, and `Segment` is unchanged, so no digest is |

A cut branch takes twice its depth in steps to go. A model that forgets to tend its links fails with a broken one.

## Cylinders

The arbors of the tests, at rest: pairs of different neurons' segments whose axes come within 0.5. And `network` with 100 neurons for 300 steps, in seconds of one core, in turn.

| Contacts | Overlaps | Seconds |
| --- | ---: | --- |
| Beads | 108 | 0.33, 0.26, 0.25 |
| Cylinders | 0 | 3.30, 3.46, 3.79 |

The range grows from 2 to 6, no extent can leave pairs out, and the term is not on lanes. So beads stay the default. Within one neuron they stay too, since a neighbour cannot see who is whose parent.
The push is at most 0.2 to 0.4 a step, and a cone advances by 0.5, so this ends overlaps, but does not keep a cone from crossing.

## Chaste's cells

The law of the springs and the measure of a cell's volume were compared with Chaste's source, and are tested against values worked out by hand. Chaste itself was not run.
Contact inhibition needed no cycle of its own: `CycleModel::advance` could already hold the first phase. The springs are a plain term, since they need `log` and `exp`.
