# Draws in a project's library differed by compiler

An independent test of the clients found it.

**How it showed.** A static library had `random.normal(random.uniform(), random.exponential())`, and g++ and clang++ gave other digests.

**Cause.** A library got the model's arithmetic, but not the plug-in for g++.

**The fix.** Its C++ files get the plug-in, without the zeroing of objects.

**Test.** The case `draws_in_the_projects_library_differ_by_compiler`.

**Cost.** One more short run of the compiler for each file.

**What is left.** A library is not given `-fno-elide-constructors`, and its text is not marked. So g++ keeps its own order in the assignment of a plain struct, and in a statement that suspends.
