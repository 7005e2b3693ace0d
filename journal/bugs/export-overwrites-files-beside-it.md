# An export replaced files beside it that no export wrote

An independent test of the commands' limits found it.

**How it showed.** `--out cells.csv` replaced the user's own `cells.grids.csv` and `cells.provenance.json`.

**Cause.** Each writer took a file for its own by its name alone.

**Fix.** `check_files_beside` decides for every format, by content. A provenance must parse, and grids and messages must have the checksum that it
lists, or its header if an earlier release listed none. Lines and grids in VTKHDF must have exactly an export's groups, and a tree must begin with its
heading. Trusting the listed names would lose grids that a user has edited. With checksums alone, an export that was killed among its renames could
not be repeated, so the old files now go first, and the provenance is the first new one.

**Test.** `test_an_export_replaces_no_file_beside_it_that_no_export_wrote` in `tests/system/test_users_files.py`.

**Cost.** A repeated CSV export reads the earlier grids and messages once. Grids whose provenance is gone must be removed by hand.
