# Neurites in a dish grew slowly

**How it showed.** At a speed of 0.5 they grew by 0.4. An independent test of the solver and the libraries found it.

**The cause.** Headings and turns left the plane.

**The fix.** They are flattened.

**The test.** `test_library_rates.py`.

**What it cost.** The bits of models of neurons change.
