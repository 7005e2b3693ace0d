# A holder of two kinds dropped the first

**How it showed.** With `advance<A>` and then `advance<B>` on one attachment, a partner of kind A was held 0% of the time in place of 92%. An independent test of the clients and libraries found it.

**The cause.** The second call did not find the partner among its own kind, and took it for gone. [An earlier fix](two-kinds-of-prey.md) had mended only the other order.

**The fix.** A call notes the kind of the partner that it keeps or chooses, and a later call for another kind leaves that alone.

**The test.** `holder_of_two_kinds_drops_the_first.py`.

**What it cost.** An allocation in each step of a cell that has a partner.
