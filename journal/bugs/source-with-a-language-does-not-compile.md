# A source with a stated language did not compile

An independent test of a new fix found it, before any release had it.

**How it showed.** `halo_add_model` failed with clang++.

**Cause.** CMake's `-x c++` also applied to LLVM's text.

**The fix.** halo states that text's language.

**Test.** The case of this name.

**Cost.** None is known.
