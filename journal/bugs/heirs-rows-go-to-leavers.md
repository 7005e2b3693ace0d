# An heir stored its rows on nodes that were leaving

An independent check of clients' records found it in 0.4.0. Two nodes of a run that records frames handed their regions to spares. Once they had ended, the run rolled back.

**Cause.** An heir inherits a list of replicas in which it takes no copies itself. So its open segment passed its own disk by, and went to two other nodes. No drain waits for an open segment.

**Fix.** An heir's rows wait on its own disk, as any node's do.

**Tests.** `Heirs.KeepTheirRowsOnTheirOwnDisksAndCostNoRollback`, and [the case](../../tests/cases/record/heir_stores_its_rows_on_nodes_that_have_left.py).

**What is left.** A node whose own disk fails, or is far smaller than the others, still streams its rows to two others. If both leave before the next save, the run rolls back.
