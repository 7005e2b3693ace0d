# check vouched for a plug-in by itself

A review of the stated limits listed it.

**How it showed.** It was a stated limit: with no plain build, `check` and `verify --sample` warned, compared the fast build with itself, and ended with 0.

**Cause.** They shared the fallback of `reference`.

**The fix.** They refuse.

**Test.** `test_plain_build.py`.

**Cost.** A plug-in that was built by hand cannot be checked.
