# A branch missed a dose that went by an agent's age

**Found by** a reading of the code.

**How it showed.** The treated arm was its control, with exit code 0.

**Cause.** A model that read no clock was never tried.

**Fix.** A spent parameter is refused: see [past-treatments.md](../past-treatments.md#trials-on-the-engine), also for what is left.

**Test.** `tests/system/test_treatments.py`.

**Cost.** The client reads the state, and makes at least two steps for each changed parameter. A one-step branch of `epidemic` with a million agents took 2.4 s and 405 MB, against 0.9 s and 215 MB, in single runs on a busy machine. Of 21 valid changes to parameters of six shipped models, one was refused: `first_radius` of `spheroid`, which shapes only the first state.
