# The arm of a branch was refused

**Found by** a reading of the code.

**How it showed.** It began before its dose, but its origin had changed a seed or a parameter. No release had this.

**Cause.** The replay from step 0 could not arrive at that origin's state.

**Fix.** The arm is compared with its origin's parameters.

**Test.** `tests/system/test_treatments.py`.

**Cost.** A field in the description. Branches that stem from an import or from an earlier release are still asked.
