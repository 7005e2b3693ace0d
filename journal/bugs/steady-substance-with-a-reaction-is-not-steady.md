# A steady substance with a reaction was not steady

**How it showed.** After ten advances it was at 9.6, where its steady state is 100. An independent test of the solver and the libraries found it.

**The cause.** Reactions read the last sub-step's values, so each advance was one turn of an iteration.

**The fix.** A chain of steady substances takes a sub-step for each link. A loop of them, which may have several steady states or none, is refused.

**The test.** `Reactions` in `long_runs_test.cpp`.

**What it cost.** More sub-steps for a chain.
