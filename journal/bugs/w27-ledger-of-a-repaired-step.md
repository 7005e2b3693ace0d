# W27: The archive of a step that a repair has kept lacks its last observables

**How it showed.** A run was stopped at step 36, and a stale record went on with it. The repair kept step 36, but its archive had no row of the ledger. An independent tester of the operator's commands found it.

**The cause.** The history that won had never announced that step, and had its rows in the announcement of a later one. An archive left those out whole.

**The fix.** That announcement is cut back to the archived step.

**The test.** `tests/unit/output/archived_history_test.cpp`, and `RoundTrip.AnArchiveOfAStepThatWasNotAnnouncedHasItsRows`.
The tester's two cases were run again on real processes at 3edceea, once each: the archive of step 1536 had 1,536 rows, and that of step 126 had 126.

**What it cost.** Nothing.
