# With clang++, a tiny class stayed unset in used room

An independent test of the new zeroing found it.

**How it showed.** `emplace` of a class of two `bool`s kept a member of the object before it.

**Cause.** Any tiny class was taken for an empty one, which must not be zeroed.

**The fix.** A class is not empty if any code takes one of its fields. [Some forms are left](../initialisation.md#what-is-left).

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
