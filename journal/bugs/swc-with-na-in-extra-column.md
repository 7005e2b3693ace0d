# NA in an unused column of SWC was refused

An independent test of the fixes of files found it.

**How it showed.** `read_swc` raised BadInput. No release had this.

**Cause.** Every word was read as a number.

**Fix.** Only the first seven are.

**Test.** `test_a_morphology_is_rooted_at_its_soma_and_its_links_can_be_followed` in `tests/system/test_python_values.py`.
