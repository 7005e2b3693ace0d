# The page called a sampled film all agents

An independent test of Python and the exports found it.

**How it showed.** A tenth of them had a share of 1.

**Cause.** Only the page's own sample counted.

**Fix.** It is multiplied by the film's.

**Test.** `test_the_share_shown_of_a_film_includes_its_own_sample` in `tests/system/test_page_facts.py`.
