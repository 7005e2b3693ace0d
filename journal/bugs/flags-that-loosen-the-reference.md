# Flags could loosen the reference too

The manual admitted it, and a review of the promises counted it as a bug.

**How it showed.** With `-Xclang -mreassociate`, or `-fsingle-precision-constant` on a further file, the reference confirmed loose arithmetic.

**Cause.** halo's last flags do not override these.

**The fix.** g++ is asked whether it still keeps to IEEE 754, and clang++'s instructions are searched for its marks of loose arithmetic. **A linked library and a plug-in that is built by hand are still taken as they are:** machine code does not show what its source said. `check` and `verify --sample` refuse the latter.

**Test.** `test_loose_arithmetic.py`. `test_linked_libraries.py` shows what is open.

**Cost.** None is known.
