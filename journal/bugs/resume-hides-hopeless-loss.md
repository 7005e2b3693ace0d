# `resume` said "Done" over a step that was lost for good

An independent test of archives and folders found it in 0.2.0.

**How it showed.** A kept step could not be recomputed, and `resume` exited with 0.

**The cause.** A hopeless first gap counted as no gap, and hid the later ones.

**The fix.** The other gaps are still filled. The run's status lists its `losses`, and a command that follows the run fails if there are any.

**Tests.** The case `resume_hides_hopeless_loss`.

**What it cost.** None.
