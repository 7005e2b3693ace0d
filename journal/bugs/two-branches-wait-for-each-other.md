# Two submissions waited for each other

An independent test of clients found it. Both had `--from` the cluster and `--forget-earlier`.

**Cause.** Our fix that makes `--forget-earlier` wait for readers spared only the asker's own hold.

**Fix.** It spares every client that is handing in a run, since those have read all that they need.

**Test.** [The case](../../tests/cases/cluster/two_branches_wait_for_each_other.py). **Cost.** None.
