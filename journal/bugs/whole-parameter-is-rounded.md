# Whole parameter is rounded

An independent test of the imports found it. A 64-bit parameter is given 2^53 + 1, which is beyond its range; the run takes 2^53, with exit code 0.

**Cause.** 2^53 + 1 was rounded to a double, and so into the range, before the check.

**Fix.** A whole number is compared with that bound in a wider type.

**Test.** `imports/whole_parameter_is_rounded`. **Cost.** None.
