# A branch missed a dose that a rule gave

**Found by** an independent test of the archives.

**How it showed.** The treated arm was its own control, with exit code 0.

**Cause.** Rules were tried on 64 agents as they were at the branch, and whatever that missed was accepted.

**Fix.** A branch passes only on a proof: see [past-treatments.md](../past-treatments.md#rules-need-a-proof).

**Test.** `tests/cases/archives/branch_misses_dose_of_a_rule.py`, and `tests/system/test_treatments.py`.

**Cost.** Harmless branches of a model that reads the clock may need `--past-treatments`. The proof runs the reference over the past, twice.
