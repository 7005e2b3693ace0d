# Stiff links never rested

**How it showed.** With a `link_stiffness` of 0.6, neurites shook, and grew a third too long. An independent test of the solver and the libraries found it.

**The cause.** Euler's method is unstable for such a chain.

**The fix.** An agent relaxes at most 0.8 of a displacement in a step, counting its links and contacts. That keeps the state of rest, and refuses no setting.

**The test.** `test_library_rates.py`.

**What it cost.** The bits of models of neurons change.
