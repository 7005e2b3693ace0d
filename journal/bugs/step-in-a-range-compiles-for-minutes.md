# A long range or list compiled for minutes

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** `steps in range(1440, 14400)` made 4.5 MB of C++, and took 307 s. It now takes 8 s.

**The cause.** Each item became a comparison or a branch.

**The fix.** `in` of a range is arithmetic, and over 256 constants of one type are an array. Shorter ones are written as before. A line that still makes over 20,000 statements is refused.

**The tests.** `test_translated_objects.py`; `tests/cases/study/step_in_a_range_compiles_for_minutes.py`.

**What it cost.** An index into such an array takes the agent off the lanes. That was not timed.
