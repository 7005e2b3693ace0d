# S1: other users' code

The review of 1c83617 found the first cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `halo --version` ran `./libcsv.so.3` | CMake ends a built program's search path with an empty entry, to make room for the installed one | The build has the installed path from the start |
| `./libgcc_s.so.1` was linked into a model | The system's linker scripts name files without a folder, and the linker then tries the working folder | The linker runs in the cache's scratch folder |
| A plug-in was loaded from another user's cache | Only a cache that halo made was private | A cache is refused unless it is the user's own, and only they can write in it |
| Python ran `/tmp/build/bin/halo` | It looked for a clone in every folder above | The clone, `build`, `bin` and the program must belong to the user or root, and not be writable by all |

`test_foreign_code.py` has each. An export that followed a planted link had been mended before (`test_planted_links.py`).

## What it costs

A group can no longer share one cache, and Python does not find a colleague's clone unless `$HALO` names it. A relative `-L` in `HALO_CXX` no longer works.
The folders above the cache are not checked, as [SECURITY.md](../../SECURITY.md) says.

**An attack on the fix** found that only the cache's folder is checked: a plug-in that another user left there was run once the folder was made private. Such a file is now built again.
The code that the tests plant now declares its outside calls, since the refusal of its `fopen` ([W6](w6-impure-setup.md)) hid whether the cache was checked.

**A second attack** found that a plug-in's mode followed the umask, so in a cache that others could only enter they could still overwrite it. It is now
writable only by its owner, and one that is not is built again.
