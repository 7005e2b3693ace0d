# H9: local commands crashed or refused after small mishaps

The review of 1c83617 found the first cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A plug-in that was cut short killed the command with SIGBUS, and from the cache it did so for ever | The loader maps what the header promises | It is refused if it ends before its table of sections. One in the cache is built again |
| A TOML key of 50,000 parts crashed a command | toml++ bounds nested values, but not dotted keys | All TOML is read by `parse_toml`, which refuses a key of over 32 parts |
| `halo resume` with fewer nodes failed on a file system with no hard links | Pieces were only linked | They are copied where that fails |
| `halo serve FOLDER` exited if the run had not begun | It took that for a wrong path | It says so, and waits |
| `halo run --dir-in` could not be repeated if it had died while making its folder | Its first files were taken for a user's | Mended with L8 |

**Tests.** `tests/system/test_local_errors.py`.

**Cost.** `halo serve` with a mistyped folder prints a line and waits, where it exited. A cached plug-in is read once more.

**An attack on the fix** found that a cached plug-in of the right size but full of zeros, as a power cut can leave it, was not built again. It now is.
TOML held against 250 nested tables with keys of 32 parts, long keys after odd strings, and 100,000 open brackets.
