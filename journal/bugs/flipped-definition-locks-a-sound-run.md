# One flipped bit in `run.json` locks a sound run (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Every command refused the folder as "files of different runs". Emptying the file helped.

**Cause.** `RunFolder::require_one_run` trusts any `run.json` that parses. The file has one copy, and no checksum.

**Not yet mended.** The comparison guards against one run's folder being copied over another's, so it cannot just be dropped. The file needs a checksum, with which damage can be told from another run's file. That changes its format.

**Test.** `archives/flipped_definition_locks_a_sound_run`, which is expected to fail.
