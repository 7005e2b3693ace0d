# A table rounded a whole number into its range

**Found by** an independent test of the clients.

**How it showed.** A 64-bit column was given 2^53 + 1, which is beyond its range. The run took 2^53, with exit code 0.

**Cause.** Each cell was spelt anew by way of a double, before [the check of its range](whole-parameter-is-rounded.md).

**Fix.** Such a cell keeps its text. A column of whole numbers refuses it, and one of doubles rounds it as before.

**Test.** `tests/cases/imports/whole_number_in_a_table_is_rounded.py`.

**Cost.** A table with that very number gets another name than in 0.2.0.
