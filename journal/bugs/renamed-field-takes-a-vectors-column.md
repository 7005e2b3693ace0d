# The fields `x` and `y` vanish beside a vector called `field`

An independent test of the exports found it. CSV files and `run.agents()` lacked both fields, with exit code 0. 0.2.0 has it too.

**Cause.** A field called `x` becomes `field.x`, which is also the vector's first column.

**Fix.** The prefix is repeated until the name is free. In such a model's HDF5 exports the dataset is now `field.field.x` too. An earlier export of it is imported once that dataset has been renamed.

**Test.** `clients/fields_x_and_y_vanish_beside_a_vector_called_field`.
