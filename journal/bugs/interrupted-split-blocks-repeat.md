# Interrupted split blocks repeat

An independent test of the exports found it. `halo export --split` is interrupted; it dies of the signal and leaves its partial files, and the same command is then refused.

**Cause.** The export's own drafts counted as the user's files.

**Fix.** Under the output's lock, a folder that holds nothing but drafts is emptied. SWC exports use the same test of a name.

**Test.** `clients/interrupted_split_blocks_repeat`. **Cost.** None.
