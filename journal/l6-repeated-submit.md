# L6: a repeated submit deleted the run that it had made

**How it showed.** `halo submit --from cluster.toml --steps 60 --forget-earlier`, given twice, made two runs, and the second deleted the first with its kept steps.

**The cause.** A submission is known again by the fingerprint of its definition, which includes the digest of the first state. `--from` a cluster means
its latest run, and the second time that is the run which the command has just made. So the same words gave another definition.

**The fix.** Such a run also records a fingerprint of only what the command gave, without what it took from its origin. If the origin has that
fingerprint, the origin is the answer.

If a third run has become the latest, nobody can tell a repeat from a script that continues each of its runs with the same words. It then makes a new run,
which loses nothing. With `--forget-earlier` it is refused, and says what to do.

**What lost.** Answering with any run that the same words have made would give that script the result of another seed.

**Test.** `test_going_on_from_the_clusters_latest_run_is_safe_to_repeat` in `test_repeated_submit.py`.

**The cost.** A new field in a run's record, and two in a request. A run that an earlier version has made lacks it, so its command is not known again.

**The attack.** Repeats held across a power cut, four at once, and with most options. But `--from` a local run's folder that had gone on still deleted the run that it had made.
Every `--from` now has the fingerprint, so that is refused too. It has a test in the same file.

**Still open.** The check of the promises found that a repeat makes a second run if its source has been resumed meanwhile, which makes that the latest run again.
Nothing is deleted. `test_a_repeat_gives_its_run_although_the_source_has_been_extended` shows it, and is expected to fail.
