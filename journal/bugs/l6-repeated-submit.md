# L6: a repeated submit deleted the run that it had made

The review of 1c83617 found the first cases.

**How it showed.** `halo submit --from cluster.toml --steps 60 --forget-earlier`, given twice, made two runs, and the second deleted the first with its kept steps.

**The cause.** A submission is known again by the fingerprint of its definition, which includes the digest of the first state. `--from` a cluster means
its latest run, and the second time that is the run which the command has just made. So the same words gave another definition.

**The fix.** Such a run also records a fingerprint of only what the command gave, without what it took from its origin. If the origin has that
fingerprint, the origin is the answer.

If `--from` names any other state by now, nobody can tell a repeat from a script that continues each of its runs with the same words. The one must get
no second run, and the other must not get the old one. So the command is refused: it names the run that it made, and asks for another `--name`. The exception is a run
that only continues a source which has been extended since. Both then mean the same bits, and get that run.

**What lost.** Answering with any run that the same words have made would give that script the result of another seed.
At first such a command made a new run, and was refused only with `--forget-earlier`. The check of the promises showed that a repeat then makes a second run whenever
somebody has resumed a run meanwhile.

**Tests.** `test_going_on_from_the_clusters_latest_run_is_safe_to_repeat` and the last three in `test_repeated_submit.py`.

**The cost.** A script that continues several runs with the same words must give each a `--name`. Two new fields in a run's record, and two in a request. A run that an earlier version has made lacks it, so its command is not known again.

**The attack.** Repeats held across a power cut, four at once, and with most options. But `--from` a local run's folder that had gone on still deleted the run that it had made.
Every `--from` now has the fingerprint, so that is refused too. It has a test in the same file.
