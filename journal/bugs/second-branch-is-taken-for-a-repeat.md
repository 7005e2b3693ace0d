# Second branch is taken for a repeat

An independent test of Python found it. A run is branched on a cluster at step 10, taken on to step 20, and branched again with the same call, to treat it later; the second branch is refused as a repeat of the first.

**Cause.** [An earlier fix](going-run-cannot-be-drawn-or-branched.md) left the step out of the command, also for a run that had ended. No release had this.

**Fix.** It is left out only while the run goes on.

**Test.** `clients/second_branch_is_taken_for_a_repeat`. **Cost.** None.
