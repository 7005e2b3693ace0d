# `--out /dev/stdout >> FILE` emptied the file

An independent test of Python and the exports found it.

**How it showed.** The file's earlier lines were gone, with exit code 0.

**Cause.** Opening `/dev/stdout` opens the file behind it anew, and truncated it.

**Fix.** The export writes to a copy of the descriptor. Opening it to append would not do, since what the shell writes next would land on the export.
HDF5 is refused if the file is not empty.

**Test.** `test_an_export_to_an_open_file_goes_between_what_else_is_written` in `tests/system/test_users_files.py`.

**Cost.** A program that reads back the open file that it gave must rewind it, as for any other command.
