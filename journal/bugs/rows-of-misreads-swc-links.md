# `rows_of` took two plain ids for one

An independent test of Python and the exports found it.

**How it showed.** The daughters of `read_swc`'s segments led to wrong rows.

**Cause.** Any array was reshaped into pairs.

**Fix.** The agents' own ids tell whether an id is one number or two.

**Test.** `test_a_morphology_is_rooted_at_its_soma_and_its_links_can_be_followed` in `tests/system/test_python_values.py`.
