# A float parameter locked a run of 02fc94b

**Found by** an independent test of the fixes.

**How it showed.** Its own source was refused: "its growth is 0.05, and was 0.05000000074505806".

**Cause.** That release stated a float's default as a double.

**Fix.** For 0.1.0, the two spellings are one value.

**Test.** `tests/cases/archives/float_default_locks_old_run.py`.

**Cost.** None.
