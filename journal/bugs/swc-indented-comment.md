# An indented comment in SWC was refused

An independent test of the imports found it.

**How it showed.** `read_swc` raised BadInput.

**Cause.** pandas makes an empty row of such a line.

**Fix.** Comments are cut off before the lines are split.

**Test.** `test_a_morphology_is_rooted_at_its_soma_and_its_links_can_be_followed` in `tests/system/test_python_values.py`.
