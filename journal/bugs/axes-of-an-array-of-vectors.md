# The axes of an array of vectors are taken by place

An independent test of Python found it. A pivoted table, a DataArray of three dimensions, or columns such as `0.x` and `z_um` had their labels ignored, and the axes were mixed up. 0.2.0 has it too.

**Cause.** `in_order_of_axes` knew only flat labels that end in an axis or a number.

**Fix.** One function tells whether the labels of a level or a dimension differ only in an axis. That level then goes last, in the order x, y, z.

**Tests.** `imports/axes_of_an_array_of_vectors_are_ignored`, and one form of `test_ids_and_axes_among_the_labels_are_used`.
