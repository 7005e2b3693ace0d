# `spheroid` seeded immune cells in the tumour

**How it showed.** With a `therapy_radius` of 0, 297 began deep inside. An independent test of the solver and the libraries found it.

**The cause.** It took that setting for the tumour's radius.

**The fix.** It leaves out the first radius too. A plot cannot read the present one, so in a branch that treats a grown tumour, cells that land inside go in their first step.

**The test.** The case that showed it.

**What it cost.** Those count as births and deaths.
