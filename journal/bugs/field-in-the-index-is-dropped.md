# Field in the index is dropped

An independent test of Python found it. A first state has one of the model's fields in its index, as `groupby` leaves it, or among a Dataset's coordinates; every cell gets the default instead, with no word.

**Cause.** Python passed on only the labels id, x, y and z, since it does not know the model's fields.

**Fix.** It passes on all, with a mark. The command reads those that are fields.

**Test.** `imports/field_in_the_index_is_dropped`. **Cost.** None.
