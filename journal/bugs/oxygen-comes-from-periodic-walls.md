# Oxygen came from periodic walls

**How it showed.** In a periodic world, `cell::Oxygen` was held at 38 mmHg along each seam, in the middle of the tissue. An independent test of the solver and the libraries found it by reading.

**The cause.** `setup` fixed all six faces, whatever the world's walls.

**The fix.** The oxygen is periodic where the world is. A world with no other walls is refused, since it would have no oxygen. The thickness of a world with two flat sides, which was doubted too, was right already.

**The test.** `Oxygen.ComesFromNoPeriodicWall` in `cell_test.cpp`.

**What it cost.** Such models have less oxygen than before.
