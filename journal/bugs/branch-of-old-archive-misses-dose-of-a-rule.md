# A branch of an old archive missed a rule's dose

**Found by** an independent test of the fixes.

**How it showed.** A source that doses before the branch was accepted.

**Cause.** Where the sources could not be compared, rules were not checked.

**Fix.** They are, if the model's parameters differ in name or value. To check always refused an archive's own source, so with the same parameters halo still takes the user's word.

**Test.** `tests/cases/archives/branch_of_old_archive_misses_dose_of_a_rule.py`.

**Cost.** None for a run that only continues.
