# Attachment preferred low ids

**How it showed.** Among equal neighbours, low ids were held 2.6 times as often. An independent test of the solver and the libraries found it.

**The cause.** The first successful draw won, in order of id. Dendrites took the first offer, and axons the first of equally near dendrites.

**The fix.** All of these, and prey, choose by one `Lottery`.

**The test.** `test_library_rates.py`.

**What it cost.** The bits of `spheroid`'s therapy change.
