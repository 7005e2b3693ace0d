# Sweep of branches fails after edit

An independent test of Python found it. The model's file is saved while `sweep(start=run)` is at work; all its later runs fail and are NaN, though a sweep that names the model goes on with the one that it began with.

**Cause.** Each run compared the source with the origin's.

**Fix.** The sweep does that once, and its runs take the stored model.

**Test.** `clients/sweep_of_branches_fails_after_edit`. **Cost.** None.
