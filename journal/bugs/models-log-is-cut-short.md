# A model's own log is cut short

Two independent tests of the fixes found it. A model writes a log with `fprintf`, as repeatable.md allows, and never closes it. The file stayed empty, with exit code 0.

**Cause.** [The fix of a crash at exit](client-crashes-as-it-exits.md) ended commands after flushing only standard output. A node had always ended so, in 0.2.0 too.

**Fix.** A command calls `fcloseall`, which is the C library's own last step in `exit`.

**Still open on nodes.** The same call in a node's ending changed nothing, since `halo run` kills its nodes. A node can be killed at any moment, so only a model that flushes has a whole log there.

**Tests.** `archives/models_own_log_is_left_empty`, and for nodes `engine/models_log_file_is_cut_short`, which is expected to fail.
