# A branch of an old archive missed a rule's dose

**Found by** an independent test of the fixes.

**How it showed.** A source that doses before the branch was accepted.

**Cause.** Where the sources could not be compared, rules were not checked.

**Fix.** They are, as declared treatments were.

**Test.** `tests/cases/archives/branch_of_old_archive_misses_dose_of_a_rule.py`.

**Cost.** A model that reads the clock may need `--past-treatments` to continue an archive of 0.1.0.
