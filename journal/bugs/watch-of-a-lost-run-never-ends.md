# The watch of a run that the cluster had given up waited for good

A review of the journal found it.

**Cause.** A watch waits for a run that the metadata lacks, since a machine that holds it may return. It did so also after `recover` had given that run up.

**Fix.** It then gets the answer that every other command gets. **Test.** `cluster/watch_of_a_lost_run_never_ends`. **Cost.** None.
