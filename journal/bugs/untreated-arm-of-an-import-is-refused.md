# The untreated arm of an archived import was refused

**Found by** an independent test of the fixes.

**How it showed.** It changed a duration, with no dose. No release had this.

**Cause.** A parameter that was idle in the branch was refused whenever the past could not be tried.

**Fix.** It must be seen to act in the past, for which the model's own first state stands in.

**Test.** `tests/cases/archives/untreated_arm_of_an_import_is_refused.py`.

**Cost.** A dose that only the imported agents got was missed, until [a later fix](branch-of-an-archived-import-misses-dose.md).
