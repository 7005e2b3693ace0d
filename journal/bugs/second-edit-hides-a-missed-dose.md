# A second edit hides a missed dose

We found it by reading the check of branches. It is open. An edit raises a dose that is past, and another changes a process that goes on. The branch is accepted, and has its origin's dose.

**Cause.** halo has two programs, and no list of what differs between them. It accepts an edit that is seen to act in the branch, since to change a process from some step on is what branches are for.

**No attempt was made.** To ask about every edit that would have changed the past would end the kind, and would ask about most ordinary edits too.

By reading, an edit of `populate` also passes in a branch from step 0, if the origin's plug-in is neither shipped nor in the user's cache. That has no test.

**Test.** `archives/second_edit_hides_a_missed_dose`, which is expected to fail.
