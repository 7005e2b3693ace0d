# A sum on lanes had no integer()

An independent test of the engine found it in 0.2.0.

**How it showed.** The model did not compile.

**Cause.** The member was left out.

**The fix.** It calls the plain one for each lane.

**Test.** `test_traces.py`.

**Cost.** None is known.
