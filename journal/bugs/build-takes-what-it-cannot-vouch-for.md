# The build took code that it could not vouch for

An independent test of the cache found the first. The others were listed as having no fix, and a review of that list disputed it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an edit of a table that a model embeds with `.incbin`, halo ran the old numbers | The cache's key is the preprocessed text, and the assembler reads the file later | `.incbin` and `.include` are refused |
| `rcpss`, given as `.byte`, passed the check of instructions | That check reads names | Data among the instructions of an `asm` is refused, and so are macros. Data in other sections stays, since Boost has some for gdb |
| A rule that read `errno` differed from the reference | The fast build sets none, and the value is the thread's | It is refused in files that name halo. A header library may use it round `strtod` |
| Rules changed memory that `setup` had mapped with `MAP_FIXED` | It is not in the heap that is made read-only | Such a model is refused |
| A wrapper of the compiler was edited to add an option to some calls, and the old build came back | The key had only what the wrapper does for `-###` | It has the checksum of each file that the command names. An independent test of that added the libraries of `-l` and `-L` |

We chose not to put an embedded file in the key. It would still be missing from the run's stored sources, so the next release would build another model.
The `asm` is read from the tokens and not from the assembly, since clang++ has expanded `.incbin` by then.

**Not mended.** Two `call_once` that change one object, and a static that is chosen among constants, cannot be seen on a node that has only one caller. To fail every late one would end them, and also the tables that repeatable.md lets a rule fill.
A cast of a pointer to a number is also how aligned allocators work, so to refuse it needs a list of exceptions. Neither has been tried.

**Test.** `unvouched_code_test.cpp`, `test_unseen_mistakes.py`, `test_nor_is_a_damaged_plugin_or_that_of_a_wrapper_before_its_edit`, and the case `engine/cache_ignores_embedded_table`.

**Cost.** A stored run of such a model goes on only as a branch, after an edit.
