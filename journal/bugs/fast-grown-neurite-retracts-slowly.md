# A neurite that had grown fast retracted slowly

**How it showed.** Grown at 1.1, it retracted by 1.1 a step where 2 was set. An independent test of the solver and the libraries found it.

**The cause.** Segments ended at the last whole step that fitted, and only one goes in a step.

**The fix.** A segment is filled, and its daughter gets the rest of that step's growth.

**The test.** `fast_grown_neurite_retracts_slowly.py`.

**What it cost.** Bits change where `speed` does not divide `segment_length`.
