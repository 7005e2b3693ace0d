# A message's missing field was 0, and not its default

An independent test of the imports found it.

**How it showed.** A dose without its potency gave its cell nothing.

**Cause.** A plug-in could make the default only of a kind.

**Fix.** Each schema has a function that makes it.

**Test.** `test_a_field_that_a_message_leaves_out_has_its_default` in `tests/system/test_meanings_of_exports.py`.

**Cost.** The plug-ins' interface has changed.
