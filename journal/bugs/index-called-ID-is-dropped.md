# An index called ID was dropped

An independent test of the imports found it.

**How it showed.** Agents were numbered anew, and links led to others.

**Cause.** Only the exact name `id` was kept, and no coordinate of a Dataset.

**Fix.** Ids and axes count in any case, in a frame, a Dataset or Series. Of any other index that may hold ids the command is told, and it refuses
links that may mean it.

**Test.** `test_ids_and_axes_among_the_labels_are_used` in `tests/system/test_python_values.py`.
