# The neurites' setup shrank the radius

**How it showed.** Cells in a model with neurons stopped pushing each other. An independent test of the solver and the libraries found it.

**The cause.** `setup` overwrote `world.radius` and `world.longest_move`.

**The fix.** It only raises them.

**The test.** `test_library_rates.py`.

**What it cost.** None.
