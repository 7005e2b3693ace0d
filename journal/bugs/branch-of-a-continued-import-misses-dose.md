# A branch of a continued import missed a dose

**Found by** an independent test of the archives.

**How it showed.** The arm was its control, though the origin's folder held a state from before the dose.

**Cause.** The origin's first state was tried only if it was of step 0.

**Fix.** It is tried at any step, and can show a dose. What lies before it counts as unknown.

**Test.** `tests/cases/archives/branch_of_a_continued_import_misses_dose.py`.

**Cost.** Those steps are computed twice more, for an idle parameter.
