# W24: `verify --sample` calls a sound archive wrong

**How it showed.** The archive of a run that had begun with `--import`, or as a branch, was said to differ from the reference. An independent tester of the clients found it.

**The cause.** An archive does not hold the imported state. The lack of one was taken to mean that the model had made the first state.

**The fix.** The run's definition says where it began. If that was not the model's own first state, and no earlier step is held, the command is refused with exit code 2.

**The test.** `test_an_archive_is_sampled_only_if_...` in `test_sample.py`.

**What it cost.** The archive of a plain continuation is refused too, where it could pass. Nothing in it tells it from a branch.
