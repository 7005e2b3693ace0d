# A sound step could not be exported while the last one was lost

An independent test of the fixes for mixed storage found it.

**Cause.** `export` opened the last step before it looked at `--step`. **Fix.** It opens only the steps that it writes.

**Test.** `cluster/sound_step_not_exported_while_last_is_lost`. **Cost.** None.
