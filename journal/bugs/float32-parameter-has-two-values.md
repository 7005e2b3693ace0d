# Float32 parameter has two values

An independent test of Python found it. A sweep's points are float32, as an optimiser's often are; the run of one point, made again with the very same number, has another result.

**Cause.** A single float32 was spelt with its own shortest digits, and one in a table was widened.

**Fix.** Both are widened.

**Test.** `imports/float32_parameter_has_two_values`. **Cost.** None.
