# `0,10,` in an included array was refused

A review of [an earlier fix](decimal-comma-in-included-data.md) found it.

**How it showed.** An hour and a dose, included in a `double[]`, were refused as a number with a decimal comma.

**Cause.** Whatever could be read so was refused.

**The fix.** It is taken if the array is declared with just as many items as C++ reads, or if it is one pair whose second number ends in 0.

**Test.** `included_data_test.cpp`.

**Cost.** A file that holds only 0.10, typed as `0,10`, is two numbers again. Several such rows in an array without a size stay refused: a spreadsheet writes just that for two decimal places.
