# An export emptied a user's `cells.messages.csv`

An independent test of Python and the exports found it.

**How it showed.** An export with `--kinds` left only a header in that file.

**Cause.** Any file of that name was taken for the messages of an earlier export.

**Fix.** As in [export-overwrites-files-beside-it](export-overwrites-files-beside-it.md).

**Test.** `test_an_export_replaces_no_file_beside_it_that_no_export_wrote` in `tests/system/test_users_files.py`.
