# A sweep's failed runs only warned

**Found by** a review of the known limits.

**How it showed.** Their values were NaN, which an average skips.

**Cause.** To raise would have lost the finished runs.

**Fix.** It raises `SweepFailed`, and saves the result first. See [failed-runs-in-a-sweep.md](../failed-runs-in-a-sweep.md).

**Test.** `tests/system/test_sweeps.py`.

**Cost.** A program that expects failures gives `allow_failures=True`.
