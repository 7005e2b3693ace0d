# A static's initialiser could append to an empty vector

An independent test of the fixes after 0.2.0 found it. 0.2.0 has it too.

**How it showed.** Each layout gave other bits.

**Cause.** An empty vector is all zeros, and passed for an array that may be filled.

**The fix.** Such a variable may not come to point at a new block.

**Test.** `test_model_state.py`.

**Cost.** A vector must be filled by its own initialiser, or by `std::call_once`.
