# A step was announced while its rows had one copy

An independent test of the cluster found it in 0.2.0.

**How it showed.** After a second lost node, 2 of 8 shards of a step's rows were on one machine at its `saved` event.

**The cause.** Segments that were stored with unannounced checkpoints lost a copy with the node, and the commit waited only for the model and the history.

**The fix.** It waits for the segments that it publishes too (`Reconciler::insist_on_files`). See [what fails together](../what-fails-together.md).

**Tests.** The case `rows_announced_with_one_copy`.

**What it cost.** The first step after such a loss is announced when those copies are made.
