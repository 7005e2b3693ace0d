# A run of 0.2.0 went on without its CMake project's library

**Found by** a reading of [an earlier fix](old-run-goes-on-without-its-library.md).

**How it showed.** A weak default took the library's place, with exit code 0.

**Cause.** Only the stored command was searched for a library, and CMake links with another. We had thought that nothing recorded this.

**Fix.** The old plug-in's table of symbols names the source of each object that was linked. One that the new build lacks is asked for, also when the source is named. Weak symbols would not do: the linker makes them local. Compilers link C and `.cc` files of their own, so those count only if the model has the word `weak`.

**Test.** `tests/cases/archives/old_run_goes_on_without_its_cmake_library.py`.

**Cost.** Such a run needs a new plug-in, even if it never used the library. An object that was stripped of its file's name is not seen.
