# Slips in a class ended in a traceback

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** A help text in the place of a range's end raised TypeError, and a field of the kind's own type RecursionError, with no line.

**The cause.** Neither was checked.

**The fix.** Both are refused with their line, as is a field that is also a property.

**The tests.** `test_translated_mistakes.py`; `tests/cases/study/slips_in_a_class_end_in_a_traceback.py`.

**What it cost.** Nothing.
