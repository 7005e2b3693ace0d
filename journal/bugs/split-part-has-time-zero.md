# Each part of a split export had the time 0

An independent test of Python and the exports found it.

**How it showed.** Opened alone, it was shown at the wrong time.

**Cause.** Nodes were not told the time.

**Fix.** The order for a part has it.

**Test.** `test_parts_and_the_references_frames_have_the_runs_times` in `tests/system/test_meanings_of_exports.py`.
