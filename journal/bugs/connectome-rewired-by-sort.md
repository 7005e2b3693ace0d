# Sorted neurons were joined wrongly

An independent test of Python and the exports found it.

**How it showed.** After a sort with a fresh index, every synapse began at another neuron.

**Cause.** Only the index was checked, and by `graph` not even that.

**Fix.** Both check that the numbers lead to the ids in `pre` and `post`. Joining by id instead would silently undo a user's own rewiring of the
numbers.

**Test.** `test_neurons_that_were_numbered_anew_are_not_joined_wrongly` in `tests/system/test_python_values.py`.
