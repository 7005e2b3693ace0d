# A linked library lost its parallel regions

An independent test of the fixes found it, before any release.

**How it showed.** Another program of the project counted 25 for 100. And with clang++, a library with `-Ofast -Werror` did not build.

**Cause.** [Libraries](library-loosens-the-reference.md) lost every `#pragma omp`, as models do. clang++ warns when one flag overrides another.

**The fix.** They lose only `omp simd`, and that warning is off.

**Test.** The case of this name, and `fast_library_with_werror_does_not_build`.
