# Each resumed run waited 30 s anew for machines that were long gone

The manual of 0.2.0 admitted it.

**Cause.** The wait began when a run first missed a shard, and not when the machines went.

**Fix.** It also ends 30 s after the last member was dropped, or after the coordinator began.

**Test.** `AbsentMachines`. **Cost.** Whoever starts long-absent machines and resumes a run in the same moment may have a step recomputed that was about to return.
