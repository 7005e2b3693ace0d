# interpret read values otherwise than a run

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** The text "false" was true, and tables that a run takes ended in a traceback.

**The cause.** `interpret` and `translate.py` each had a parser of their own.

**The fix.** Both get numbers from the command's decoder. See [the hand-over](../python-handover.md).

**The tests.** `test_translated_commands.py`; `tests/cases/study/interpret_reads_tables_otherwise.py`, `tests/cases/python/interpret_takes_false_for_true.py`.

**What it cost.** `interpret` with parameters needs the command.
