# A trace divided by a reading of 0

An independent test of the engine found it in 0.2.0.

**How it showed.** The load crashed, and blamed `setup`.

**Cause.** Traces were given readings that no run has.

**The fix.** They get `at_first`, and a crash only ends the trace. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** A rule that reads the clock keeps all fields hot, if some lag is under 64 steps.
