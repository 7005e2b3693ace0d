# A linked library loosened the reference's arithmetic

A review of the stated limits showed it.

**How it showed.** In a static library with `-ffast-math`, `x + 0x1p53 - 0x1p53` was `x`, and the reference confirmed the run.

**Cause.** `halo_add_model` gave its flags only to the model's own files.

**The fix.** It follows the model's links, and has halo run the compiler of each static or object library that the project builds. The flags for exact arithmetic come last, and loose pragmas are left out. Nothing but [a flag](library-keeps-flags-that-halo-does-not-override.md) is refused there, since a library may have files that no model links.

**Test.** `test_linked_libraries.py`.

**Cost.** The project's other programs get that build of the library too: it is not vectorised.

**What is left.** A library that was compiled beforehand. Its machine code need hold no trace of its flags, so no fix exists: with g++ 12, the object of `return x + 0x1p53 - 0x1p53;` under `-ffast-math` has the very bytes of that of `return x;` without. All nodes run the same code.
