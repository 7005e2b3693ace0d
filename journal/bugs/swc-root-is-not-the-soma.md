# A dendrite's tip became the cell body

An independent test of the imports found it.

**How it showed.** In a file that is rooted at a tip, the soma became three segments.

**Cause.** Every root was taken for a cell body.

**Fix.** The links from the soma to the root are turned round. In a file with a soma, a tree with none or with two is refused.

**Test.** `test_a_morphology_is_rooted_at_its_soma_and_its_links_can_be_followed` in `tests/system/test_python_values.py`.
