# A branch missed a dose that went by an agent's age

**Found by** a reading of the code.

**How it showed.** The treated arm was its control, with exit code 0.

**Cause.** A model that read no clock was never tried.

**Fix.** A spent parameter is refused: see [past-treatments.md](../past-treatments.md#trials-on-the-engine), also for what is left.

**Test.** `tests/system/test_treatments.py`.

**Cost.** The client reads the state, and makes at least two steps for each changed parameter.
