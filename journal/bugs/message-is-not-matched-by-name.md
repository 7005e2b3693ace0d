# A message's own name was refused

An independent test of the imports found it.

**How it showed.** Only `message0` was taken.

**Cause.** Tables of messages are called by their places.

**Fix.** Either name is taken.

**Test.** `test_a_message_may_be_called_by_its_name_and_its_links_are_checked` in `tests/system/test_meanings_of_exports.py`.
