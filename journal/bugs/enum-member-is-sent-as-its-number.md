# An enum's names and numbers were confused

**Who found it.** An independent test of models in Python.

**How it showed.** A member was refused as a parameter. If the names looked like numbers, another member was taken, also in the import of an export.

**The cause.** Imports took names and numbers, and parameters only names. pandas keeps only a member's number.

**The fix.** Parameters take both too, unless a name is a number. A Python enum with such a name is refused. To send the name would have broken a member that is given to an int parameter, and could not have served a DataFrame.

**The tests.** `test_translated_commands.py`; `tests/cases/study/enum_member_is_refused_as_a_parameter.py`, `tests/cases/python/export_with_numbered_enum_comes_back_changed.py`.

**What it cost.** `--set drug=1` is no longer refused. With such names refused, `python/enum_member_is_sent_as_its_number` no longer has a control that runs.
