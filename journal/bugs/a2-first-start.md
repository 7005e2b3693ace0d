# A2: A first start waits for all keepers

The documents of 1c83617 admitted it, and the review of that commit listed it as a bug.

**How it showed.** A Slurm job with a dead machine among its first three did nothing, although docs/cluster.md said that nodes may start at any time.

**Why the nodes cannot go on by themselves.** Two keepers with empty folders and unused files, beside a silent third, are one of two things: a new cluster with a dead machine,
or a used one in which two machines were set up afresh, while the third holds every run and is slow to boot. They get the same messages in both, and further empty nodes add nothing.
Going on would tell a client that there are no runs, and its next submission would [found a second cluster](../founding.md#what-is-left) that never joins the first. Today that takes the loss of every keeper's disk, and it would then
take two of three. `UnusedKeepersWaitForASilentOneWhetherItIsDeadOrHoldsTheCluster` plays both cases. A mark in the files does not help, since every fresh copy has it.

**The fix, where somebody knows.** Whoever has just made the files knows that they are unused, and `halo cluster recover --gone` says so. `job.sbatch` makes its own, so when its first `halo submit`
fails for want of a keeper, it names that keeper and submits again. The documents now tell others to do the same.

**Tests.** `test_a_job_goes_on_without_a_keeper_that_never_starts`. The test of bare nodes in `test_absent_witnesses.py` is still expected to fail.

**Cost.** Such a job begins some two and a half minutes late. No quorum is smaller.
