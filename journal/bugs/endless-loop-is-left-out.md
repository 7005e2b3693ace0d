# The compiler left out a loop that never ends

Found by an independent test of models in Python.

**How it showed.** `while phase != 0: phase = (phase + 2) % 4` with an odd phase ended with exit code 0 and the phase 0. g++ left out three such loops of three, and clang++ one.

**Cause.** C++ lets a compiler assume that a loop with no effects ends. The plain build did so too, so the reference agreed.

**Fix.** `-fno-finite-loops` is among the flags that both builds get last, with both compilers, and so do the libraries of a CMake project. The rule then meets `--rule-timeout`.

**Test.** `test_a_loop_that_never_ends_is_not_left_out` and the next in `test_unseen_mistakes.py`, and the case `python/endless_loop_is_skipped`.

**Cost.** A loop whose result is unused is kept unless it provably ends. We did not time that.
