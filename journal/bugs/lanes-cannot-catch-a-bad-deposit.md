# A rule on lanes could not catch a bad deposit

An independent test of the engine found it in 0.2.0.

**How it showed.** The run failed where the reference went on.

**Cause.** Deposits were checked after the rule had ended.

**The fix.** An agent with a doubtful deposit leaves the lanes.

**Test.** `test_traces.py`.

**Cost.** Four comparisons for each deposit.
