# A decimal comma in included data made two numbers

An independent test of the engine found it.

**How it showed.** A column with `1,5,` and `2,5,` gave the rates 1, 5, 2 and 5.

**Cause.** C++ reads it so.

**The fix.** It is refused if every value of the file can be read in that way, and the file fills a plain array or container of reals. Rows of two whole numbers for pairs, structs or integers are still taken.

**Test.** The case of this name, and `included_data_test.cpp`.

**Cost.** Two columns of whole numbers in a flat array of doubles need a space after the comma.
