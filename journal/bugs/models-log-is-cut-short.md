# A model's own log is cut short

Two independent tests of the fixes found it. A model writes a log with `fprintf`, as repeatable.md allows, and never closes it. The file stayed empty, with exit code 0.

**Cause.** [The fix of a crash at exit](client-crashes-as-it-exits.md) ended commands after flushing only standard output. A node had always ended so, in 0.2.0 too.

**Fix.** A command calls `fcloseall`, which is the C library's own last step in `exit`.

**On nodes** the same call changed nothing at first, since `halo run` kills its nodes once the last step is saved. So a node whose model declares outside calls also flushes C's streams before it finishes its part of a save. It does so on a background thread, since the log may be on a slow disk.

**`std::ofstream` is not reached.** Its buffer is its own and has no lock, so to flush it would race with the rules of blocks that are already past the save. To make it unbuffered would split the lines that several nodes append to one file. The manual says to use `std::endl`.

**Tests.** `archives/models_own_log_is_left_empty`, and for nodes `engine/models_log_file_is_cut_short` and `test_model_logs.py`.
