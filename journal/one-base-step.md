# One base step for all that an adoption carries

**The problem.** An [adoption](adoption.md) needs each node's reports, the agenda and the last part of a save. Each was trimmed by its own rule, and travelled whole. Long after a save, one fault [aborted nodes](bugs/long-agenda-aborts-nodes.md),
[rolled the run back](bugs/old-sums-are-dropped.md), or [took nodes past their limit](bugs/adoption-unpacks-all-sums.md).

| The base | For | Against |
| --- | --- | --- |
| The last stored state, with checkpoints committed to the metadata | No step is announced that the run does not name. A checkpoint would outlive its coordinator | It needs a manifest and a blob of the ledger's rows for each, and rules for merging and deleting those. Tight disks have no room for checkpoints, so it needs the last way as well. Not built |
| The last checkpoint, known only to the coordinator | Little code | A new coordinator could adopt nothing, against P102 |
| **The last announced step** | Every coordinator knows it, and a full ledger already adds one | A run with a long `--save-every` announces more steps |

**What is counted.** The coordinator sees every report and makes every plan, so it counts with no new message. A step counts as its largest packed report and 48 bytes. Readings and layouts count four times, since the agenda travels ahead of heartbeats.
At 16 MiB the next step is announced, and the steps wait if an earlier save is still under way. So an agenda has some 4 MiB, and twice that during the save. The count is part of the ledger's pages, and so outlasts an adoption at a checkpoint.

A fixed estimate would announce the same steps in every run. But a packed sum takes from 15 to 290 bytes, and nobody can foresee the layouts.

**The tests.** Those of these fixes, and of the fixes to checkpoints and rows, were first written larger. Two took a minute or more, one asked for a lag that no model may have, and one had the same node fail twice, which sets it aside by design.
None was made smaller because the system had failed it. Each smaller form was then linked against 0.4.0, and fails there for its own bug.

**What is left.**

- What nodes keep is bounded, but is not yet part of a node's memory budget.
- A node that has left takes its reports away. So after a rollback to a checkpoint, a join or a drain, a new coordinator can adopt nothing until a step is announced.
