# A table on lanes got the seed 0

An independent test of the engine found it in 0.2.0.

**How it showed.** With the seed 1 a run had 300 where the reference had 2400.

**Cause.** The loader's trace was the first caller of `std::call_once`.

**The fix.** A trace ends when it reaches an initialiser. [The trace and its proof](../proving-lanes.md) has the mechanism.

**Test.** `test_traces.py`.

**Cost.** Such a rule runs for one agent at a time.
