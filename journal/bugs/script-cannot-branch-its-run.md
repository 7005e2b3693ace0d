# A script could not branch its run once it had grown

**Who found it.** An independent test of the change that hands Python models over.

**How it showed.** `halosim.run` reused the run as the same model, and `branch` refused it as edited. The change itself had brought that.

**The cause.** Identity went by the translation, and the test for edits by the bytes of the files.

**The fix.** The cache notes which files gave each translation. An edit is none if the files, as they are now, have given the run's. To translate again in `resume` would run the user's script.

**The tests.** `tests/cases/study/script_cannot_branch_its_run_once_extended.py`.

**What it cost.** A small file in the cache for each version of a model's files.
