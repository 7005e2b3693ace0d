# A sweep outlives a run that fails

**The problem.** The first failure was raised, and without `dir` every finished run was gone with it.

| Option | |
| --- | --- |
| Raise at the end, with the results in the exception | A batch script does not catch it, and loses them all the same |
| Keep every run's folder by default | It fills the disk, and the user must still run it again |
| **Return NaN for it, warn, and put each reason in a coordinate `failure`** | Chosen |

The danger of NaN is an average that skips it, so the warning says so, and the reasons stay in the result when it is saved. If all runs fail there is nothing to lose, and the first error is raised.

A value that the model refuses should be an error and no NaN. So each combination is first given to `halo describe`. For 8 runs of 2 steps, the worst case, processor time went from
2.18, 2.15, 2.12 s to 2.45, 2.37, 2.46 s.

## A warning was not enough

A batch script ends with 0 after a warning, and its averages lack the runs that failed, which are seldom a random few. The sweep now raises, and the objection to that is met by writing the result to a file in halo's cache first.
The old behaviour is `allow_failures=True`.
