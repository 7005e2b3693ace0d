# The control of a replicate kept a dose

**Found by** an independent test of the fixes.

**How it showed.** It was accepted, with exit code 0.

**Cause.** The steps before the replicate were tried with the replicate's seed, under which no agent got the dose.

**Fix.** They are tried with the first run's seed and settings, and must arrive at the replicate's first state.

**Test.** `tests/cases/archives/branch_of_a_replicate_keeps_its_dose.py`.

**Cost.** An arm of a longer line of branches that differ is asked.
