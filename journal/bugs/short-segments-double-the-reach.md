# Short segments doubled the reach

**How it showed.** With segments of 0.5, a reach of 50 gave paths of 99. An independent test of the solver and the libraries found it.

**The cause.** A segment pushed its own parent and daughters.

**The fix.** Parts that are near each other along one neuron keep only as far apart as their links hold them. Leaving out only linked pairs would not do, since a thick segment overlaps several.

**The test.** `test_library_rates.py`.

**What it cost.** The bits of models of neurons change.
