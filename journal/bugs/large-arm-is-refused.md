# A large arm was refused before its dose

**Found by** a reading of the code.

**How it showed.** It needed `--past-treatments` beyond 2^24 updates. No release had this.

**Cause.** The reference replayed the past.

**Fix.** The engine does.

**Test.** `tests/system/test_treatments.py`.

**Cost.** Each such arm computes its origin's steps again, unless it gives `--past-treatments`.
