# The arm of a growing colony was refused

**Found by** an independent test of the fixes.

**How it showed.** It had 5 million updates, and the limit is 16. No release had this.

**Cause.** They were estimated from the last step's agents.

**Fix.** They are summed from the ledger.

**Test.** `tests/cases/archives/arm_of_grown_colony_is_refused.py`.

**Cost.** The origin's history is read once more.
