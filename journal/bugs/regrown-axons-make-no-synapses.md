# Regrown axons made no synapses

**How it showed.** 3,062 segments that grew after a retraction made none. An independent test of the solver and the libraries found it.

**The cause.** Daughters copied their parent's used site.

**The fix.** A daughter starts with a free site. An axon whose dendrite has gone is free again.

**The test.** `test_library_rates.py`.

**What it cost.** The bits of models of neurons change.
