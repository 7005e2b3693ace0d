# The control arm of an old run kept its dose

**Found by** an independent test of the fixes.

**How it showed.** An untreated source was accepted as a branch of a treated run of 0.2.0.

**Cause.** Old plug-ins have no marks, and their absence passed for a proof.

**Fix.** See [past-treatments.md](../past-treatments.md#rules-need-a-proof).

**Test.** `tests/cases/archives/control_of_old_run_keeps_its_dose.py`.

**Cost.** An edited source that goes on from 0.1.0 needs `--past-treatments`, unless it arrives at the same state.
