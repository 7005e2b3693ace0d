# An edit of a model's constants went unnoticed

**Who found it.** An independent test of models in Python.

**How it showed.** `resume` and `--from` went on with the old values after an edit of an imported module, of a file of data, or of the file of a class.

**The cause.** Only files with a translated function were stored, and for a class none.

**The fix.** See [the hand-over](../python-handover.md). Data that a class's module has read stays unknown, and is a known issue.

**The tests.** `test_translated_commands.py`; `tests/cases/python/resume_ignores_edited_constants.py`, `tests/cases/study/edited_constants_go_unnoticed.py`.

**What it cost.** A run stores more of the user's Python, and `File` has two more fields.
