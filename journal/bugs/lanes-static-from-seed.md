# A static on lanes got the seed 0

An independent test of the engine found it in 0.2.0.

**How it showed.** Most agents' changes were lost.

**Cause.** The loader's trace initialised the static.

**The fix.** A trace ends when it reaches an initialiser. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** Such a rule runs for one agent at a time.
