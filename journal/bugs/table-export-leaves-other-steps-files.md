# An export of a frame lay among another step's files

An independent test of Python and the exports found it.

**How it showed.** After `--table`, the lines, grids and provenance of the export that it replaced stayed.

**Cause.** Only two of the writers looked beside `--out`.

**Fix.** All call `check_files_beside`, and remove what is proven to be of the export that they replace. The first try refused instead, which broke a
script that writes agents and then observables to one name.

**Test.** `test_an_export_of_one_file_leaves_none_of_the_earlier_export_that_it_replaces` in `tests/system/test_users_files.py`.
