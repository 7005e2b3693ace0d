# An export of the first releases could not be replaced

An independent test of the fixes of files found it.

**How it showed.** Its messages were "not as an export wrote it". No release had this.

**Cause.** Those releases wrote no provenance.

**Fix.** Without one, the bare ids of the agents and the header of the file tell such an export.

**Test.** `test_an_export_of_the_first_releases_may_be_replaced` in `tests/system/test_round_trips.py`.

**Cost.** Edits of its grids cannot be seen.
