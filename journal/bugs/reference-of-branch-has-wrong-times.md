# The reference gave a branch's frames wrong times

An independent test of Python and the exports found it.

**How it showed.** They were at 40, 60 and 80 min, for 4, 24 and 44.

**Cause.** Only a run kept its origin's spans of time.

**Fix.** A reference that records keeps them too.

**Test.** `test_parts_and_the_references_frames_have_the_runs_times` in `tests/system/test_meanings_of_exports.py`.
