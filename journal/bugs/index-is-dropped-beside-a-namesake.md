# An index of ids is dropped beside a field `ID`

An independent test of Python found it. A kind has a field `ID`, and its agents are given back with `set_index("id")`. They were numbered anew with no word, and so drew other numbers. 0.2.0 was right.

**Cause.** The fix that reads an index in any case let Python decide which column outranks it, by names alone. Only the command knows that `ID` is a field of its own.

**Fix.** Python passes on every label that no column has by its exact name. The command reads the columns first, and leaves out a label whose field one of them gives.

**Tests.** `imports/index_of_ids_is_dropped_beside_a_field_called_ID`, and two forms of `test_ids_and_axes_among_the_labels_are_used`.
