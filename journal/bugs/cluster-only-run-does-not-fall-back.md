# A client's run did not go on from its archive

**Found by** reading the manual, which admitted it.

**How it showed.** An imported run on `halo job --cluster-only` waited for good once its nodes had lost every state.

**Cause.** The policy judged only the job's own run.

**Fix.** It now submits the rest of a client's run that lacks its import or model, that has vanished with every disk, or whose result cannot be read. The archives of the new run have the earlier rows. The old run's data stays until they have passed its last saved step.

A run that the cluster can compute again from its first state is left to do so: it then keeps its number, and its watchers.

**Test.** `tests/cases/jobs/cluster_only_run_does_not_fall_back.py`.

**Cost.** The run has a new number, and a watcher of the old one is told that it has stopped.
