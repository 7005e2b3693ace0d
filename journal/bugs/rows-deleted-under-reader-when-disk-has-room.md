# Rows were deleted under their reader

An independent test of clients found it. A full disk beside memory had room again during a slow export of a table.

**Cause.** A segment of rows stays while it is safer than the one that repeats it, and a later one then replaces both. A reader held only the last.

**Fix.** It holds one more segment for each step that stays because it is safer.

**Test.** [The case](../../tests/cases/cluster/rows_deleted_under_reader_when_disk_has_room.py). **Cost.** None.
