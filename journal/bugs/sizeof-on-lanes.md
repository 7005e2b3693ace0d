# A rule could tell one lane from 16 by `sizeof`

The manual admitted it, and a review of the promises counted it as a bug.

**How it showed.** If it mattered for few agents, the sampled check missed it, and the run differed from the reference.

**Cause.** No type can forbid `sizeof`.

**The fix.** A model is stepped singly if its generic code has that or a like word. A mistake in finding generic code costs only speed. Comparing types is still left to the sample.

**Test.** `test_traces.py`.

**Cost.** Such a model loses its lanes.
