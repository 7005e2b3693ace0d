# W23: A branch from an ending counted as done at its first step

**How it showed.** An independent tester of the clients found it by reading `job.sbatch`. A job branches, with another seed, from the step at which the model had ended a run, and is
archived at that same step. The next job said that the model ends the run there, made no step, and exited with 0. We forced it with a first job whose `--steps` is that step: the second
ended at step 35 and not 44. Any `--from` did the same.

**The cause.** [The state tells](../feedback.md#a-run-that-continues-from-its-end) that an ending has fired, and only a change of seed, model or settings made a branch. The second job changes nothing.

**The fix.** A run that continues from an ending has that in its definition from the start. So one that began at such a step without it is a branch, and whatever continues it from there is one too.
Archives that exist already tell as much, which a new field would not. An export has no definition, so `--import` of that step still makes no step, and warns of that.

**The tests.** One in `test_slurm_job.py` and one in `test_feedback.py`, both with `its_first_step` in their names. The second also continues twice, and sees that a run which is no branch stays done.

**What it cost.** Nothing.
