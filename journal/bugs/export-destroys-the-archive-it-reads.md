# An export replaced its archive's record

An independent test of the commands' limits found it.

**How it showed.** After `--out ARCHIVE/archive.record` the archive could not be read.

**Cause.** Nothing compared `--out` with what halo stores.

**Fix.** `refuse_to_replace_stored` refuses a file of any run, archive, node or cluster, also behind a link, and also for `halo compile`.

**Test.** `test_no_output_replaces_a_file_of_a_run_an_archive_or_a_cluster` in `tests/system/test_users_files.py`.
