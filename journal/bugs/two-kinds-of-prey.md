# Eating and holding went wrong with two kinds

**How it showed.** Each meal was swallowed twice, and a partner of the second kind was dropped after a step. An independent test of the solver and the libraries found it.

**The cause.** Each call took itself for the only one in the rule.

**The fix.** Calls leave notes for the rest of the agent's turn. A field for the partner's kind would have changed what is saved.

**The test.** `eater_of_two_kinds_swallows_twice.py` and `holder_of_two_kinds_lets_go_at_once.py`.

**What it cost.** Models with one call keep their bits.

An independent test showed that the first form hid the partner from `suits`, let only a step's first call let go, and kept one attachment's note. There are now four notes.
