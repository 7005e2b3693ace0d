# An import gave a message's enum other meanings

An independent test of the fixes of files found it.

**How it showed.** Orders to grow were read as orders to die.

**Cause.** The provenance had only the kinds' names.

**Fix.** It has those of messages too, and both are checked alike.

**Test.** `test_the_enums_of_messages_are_not_given_other_meanings` in `tests/system/test_meanings_of_exports.py`.

**Cost.** An export of 0.2.0 or earlier cannot be checked.
