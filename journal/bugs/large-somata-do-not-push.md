# Large cell bodies did not push

**How it showed.** Two of diameter 20 rested 9 apart. An independent test of the solver and the libraries found it.

**The cause.** Contact ends at `largest_soma`, and nothing checked the diameter.

**The fix.** A wider cell body fails the step, which names the setting.

**The test.** `test_library_rates.py`.

**What it cost.** None.
