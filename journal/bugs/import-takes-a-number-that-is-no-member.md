# An import gave an enum a number that is no member

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** R's codes 1 and 2 for the members 0 and 1 were read with no warning, and the cells were in neither state.

**The cause.** An import checked only the range of the C++ type, since a C++ enum may hold flags.

**The fix.** `halo::rename`, which only translations call, marks their enums as closed. Every imported row is checked in one place, whatever its format. A branch whose edit takes a member away is refused too.

**The tests.** `test_translated_commands.py`; `tests/cases/study/import_takes_a_number_that_is_no_member.py`.

**What it cost.** Nothing.
