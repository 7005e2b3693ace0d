# A drain left the checkpoint behind

An independent test of the cluster found it in 0.4.0. A run with `--save-every` stored a checkpoint for a newcomer. Two older nodes were drained and wiped, and the newcomer was lost. The run went back to step 0, against P19 and P62.

**Cause.** Nothing copies an unannounced checkpoint, and a run without faults stored no later one.

**Fix.** When a node begins to leave and the last stored state is a checkpoint, another is stored on the nodes that stay. The node waits for that try, unless it has a deadline.

**Tests.** `Checkpoints.AreStoredAgainBeforeTheirHoldersAreDrained`, and [the case](../../tests/cases/record/drain_leaves_checkpoint_behind.py).

**Cost.** One checkpoint for each such drain.
