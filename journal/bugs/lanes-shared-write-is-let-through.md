# A write on lanes was let through

An independent test of the engine found it in 0.2.0.

**How it showed.** A rule filled a mutable member, and the run had the values of the seed 0.

**Cause.** Traces ran before the memory was frozen.

**The fix.** They run while it is frozen. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** None is known.
