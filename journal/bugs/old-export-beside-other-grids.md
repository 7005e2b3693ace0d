# An old export was imported with another step's grids

**Found by** reading the manual, which admitted it.

**How it showed.** `--import` of a CSV export of 0.1.0 took whichever grids lay beside it.

**Cause.** That release listed no files, and the digest was compared only with `--from-step`.

**Fix.** Such grids need a digest that fits, or `--as-is`.

**Test.** `tests/system/test_upgraded_steps.py`.

**Cost.** Sound exports with grids of the first two releases, which have no digest, need `--as-is` too.
