# A static constant on lanes was refused

An independent test of the engine found it in 0.2.0.

**How it showed.** halo blamed a plain variable that the rule did not have.

**Cause.** Only the first trace had the initialiser's operations.

**The fix.** A trace ends when it reaches an initialiser. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** Such a rule runs for one agent at a time.
