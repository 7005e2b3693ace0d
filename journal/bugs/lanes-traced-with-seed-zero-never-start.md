# A rule on lanes was traced with the seed 0, and never ended

An independent test of the engine found it.

**How it showed.** A run whose rule fed the seed to a xorshift generator did not start.

**Cause.** A model is traced as it is loaded, when its seed is not known, and 0 stood in.

**The fix.** That trace stops where the seed is read. Each step is still traced with the true seed. Another stand-in would only have made the hang rarer.

**Test.** The case of this name, and `test_traces.py`.

**Cost.** All fields of such a kind are kept side by side, as if the lanes used them.
