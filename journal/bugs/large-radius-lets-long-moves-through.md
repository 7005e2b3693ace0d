# A huge radius let long moves through

An independent test of the engine found it in 0.2.0.

**How it showed.** With a radius of 1e15, moves of 50 times `longest_move` passed.

**Cause.** The slack for rounding grew with the radius.

**The fix.** It follows only the world's sides, which bound every position.

**Test.** `test_extreme_models.py`.

**Cost.** None is known.
