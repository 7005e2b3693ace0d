# The live page interrupted a run

An independent test of clients found it. The page's slider was moved to a kept step whose machines were off, and the active run gave way so that it could be recomputed.

**Cause.** The page read as `halo export` and `halo watch` do, whose requests make a lost step or history urgent.

**Fix.** Every request of `halo serve` says that it only looks. What it lacks is recomputed when the cluster is idle, or another client asks.

**Test.** The case. **Cost.** The page lacks such a step until then.
