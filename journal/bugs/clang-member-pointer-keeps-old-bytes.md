# With clang++, a class with a pointer to a member kept old bytes

A review of the fixes since 0.2.0 found it. They had brought it.

**How it showed.** `new (room) Aimed` kept the `int` of the object before it.

**Cause.** A null pointer to a member is -1, and `T()` sets it before any constructor runs. So halo did not zero such a class at all.

**The fix.** Its constructor begins with clang++'s own null value of the class: zeros, and -1 in those places.

**Test.** `test_a_class_with_a_pointer_to_a_member_is_zero_in_used_room`.

**Cost.** None was measured.
