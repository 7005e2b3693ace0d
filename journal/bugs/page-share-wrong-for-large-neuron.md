# The caption's share was arbitrary for a large neuron

An independent test of Python and the exports found it.

**How it showed.** It said 9% to 84% where 5% were shown.

**Cause.** It was taken from the last rank, and a tree's agents share the high bits of theirs.

**Fix.** With trees the share is counted. Where the total is not known, as in a cut, it is estimated from 100 trees or more, and otherwise left out.

**Test.** `test_the_share_shown_of_one_large_neuron_is_counted` in `tests/system/test_page_facts.py`.
