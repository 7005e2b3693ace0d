# A second edit hides a missed dose

We found it by reading the check of branches. An edit raises a dose that is past, and another changes a process that goes on. The branch was accepted, and had its origin's dose.

**Cause.** halo has two programs, and no list of what differs between them. It accepted an edit that was seen to act in the branch, since to change a process from some step on is what branches are for.

An edit of `populate` also passed in a branch from step 0, if the origin's plug-in was neither shipped nor in the user's cache.

**Fix.** An edit must be proved to make the origin's past, or the user is asked: see [past-treatments.md](../past-treatments.md#an-edit-is-proved-or-asked).

**Test.** `archives/second_edit_hides_a_missed_dose`, and `test_edited_branches.py`.
