# Very long links never broke on lanes

An independent test of the engine found it in 0.2.0.

**How it showed.** With lengths above 2e19 a run counted a link that the reference broke.

**Cause.** The squared limit was infinite as a float.

**The fix.** Unless that is a normal float, doubles decide for every link.

**Test.** `test_traces.py`.

**Cost.** None is known.
