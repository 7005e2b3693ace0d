# A pause in a save put off the next

An independent test of the cluster found it. Nodes of one thread, which wait for most of each step, were paused for 2 s in a save. No save followed for over 170 s.

**Cause.** A save costs the time that passed, less what its steps would have taken. Time off the core is taken from the steps' work, also if it fell into the save's own. That work was then negative, and was multiplied by the usual share of waiting.

**Fix.** It counts as no less than nothing, so a save costs no more than the time that has passed.

**Test.** `SaveCost.IsNoMoreThanTheTimeThatHasPassed`, and [the case](../../tests/cases/cluster/pause_in_a_save_puts_off_the_next.py). **Cost.** None.
