# The lineage of one kind had wrong founders

An independent test of Python and the exports found it.

**How it showed.** Every mature cell was of generation 1.

**Cause.** Other kinds were left out before the parents were followed, and any parent without a birth counted as a founder.

**Fix.** Kinds are chosen last. The kinds of living founders are read from the last saved step, and a family whose oldest agent is of a kind that is
not recorded has no founder.

**Test.** `test_a_lineage_of_some_kinds_has_true_founders_or_none` in `tests/system/test_python_readers.py`.

**Cost.** `lineage` streams the last state's ids once.
