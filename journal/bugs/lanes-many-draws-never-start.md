# A rule with 1,000 draws never started

An independent test of the engine found it in 0.2.0.

**How it showed.** The load took minutes, and then timed out.

**Cause.** The proof ran the rule once for each body, in 64 steps.

**The fix.** The proof takes one run. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** None is known.
