# A message's link to no agent was accepted

An independent test of the imports found it.

**How it showed.** It led to agent 77, of two.

**Cause.** Only agents' links were checked.

**Fix.** Those of messages are too.

**Test.** `test_a_message_may_be_called_by_its_name_and_its_links_are_checked` in `tests/system/test_meanings_of_exports.py`.
