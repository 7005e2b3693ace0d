# std::complex differed from the reference

An independent test of the engine found it in 0.2.0.

**How it showed.** Six turns by 60 degrees gave the run and the reference other digests.

**Cause.** g++ folds constant products with one rounding, and only the fast build unrolled the loop.

**The fix.** halo replaces the products and quotients in `<complex>` with formulas in real numbers, and refuses any call of `__muldc3` and its kin that remains. Refusing all was simpler, but the code is ordinary. Hiding the operands from the optimiser would have left quotients to each node's libgcc.

**Test.** `test_complex_numbers.py`.

**Cost.** An infinity is no longer recovered from NaN parts.
