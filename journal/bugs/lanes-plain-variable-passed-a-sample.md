# A plain variable under a mask could pass

A review of the stated limits listed it.

**How it showed.** It was a stated limit: beyond 12 bodies, or 4 in a step, only a sample of the sets of bodies was tried.

**Cause.** An incomplete proof counted as a proof.

**The fix.** Each body must leave plain memory as it was, or the rule is stepped singly. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** A rule that allocates before a body runs for one agent at a time.
