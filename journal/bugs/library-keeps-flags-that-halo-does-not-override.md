# A library kept the flags that halo does not override

A review of the fixes suspected it.

**How it showed.** With `-fsingle-precision-constant` on a static library of the project, `x + 0.1` added a `float`, and the reference confirmed the run.

**Cause.** Only a model's own files had their flags checked.

**The fix.** That flag is overridden in a library. The probe that checks a model's flags then runs for the library too, and refuses what is left, such as `-mlong-double-64` or clang++'s `-cl-fast-relaxed-math`. `-frounding-math` loosens nothing, and may stay there.

**Test.** `test_linked_libraries.py`.

**Cost.** One more short run of the compiler for each file of a library.
