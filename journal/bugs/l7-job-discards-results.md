# L7: the Slurm job discarded results

The review of 1c83617 found the first cases.

**How it showed.** A job ended with code 0 and its result was gone, if another run had left a `step-N` of the same number. A job that failed
before its first save moved `latest` to `step-0`. With `--watch` nothing was archived at the time limit. With `--import` the job could not be repeated.

**Cause.** `job.sbatch` took a name for proof of contents, took "no saved step" for step 0, and passed every option to `halo submit` unseen.
Any command that failed ended it, and the nodes' data goes with the job.

**Fix.** The job archives whatever step it has saved beyond the one that it started from. If the name is taken, the archive is `step-N-job-ID`.
`latest` moves only forwards, and a `latest` that leads nowhere is an error. `--watch` is dropped, and so are `--import`, `--from` and
`--from-step` once there is a `latest`; `--cluster` and `--via` are refused. Stopping and archiving are tried for three minutes. If the last save takes
over two minutes, the one before it is archived meanwhile.

**An attack on the fix** found three more: kept steps were not archived; the tries had no pause between them; and a job with another seed went on from the
first one's `latest`. Kept steps are now archived after the last, and `RESULTS/run` names the model, seed and parameters, as they were spelt.

**Tests.** `tests/system/test_slurm_job.py`, with scripts in Slurm's place.

**Cost.** A run that is repeated from its start leaves a second archive of the same step.

**A second attack** found that `RESULTS/run` held only names, so a job whose `--config` file had changed went on from `latest` with the new parameters.
It now has checksums of that file and of the model's.

**An edited header** was still not seen, so the job gave the old model's result, or mixed the two (W7). `RESULTS/sources` now has what `halo describe --sources` says of the model's own files,
without their folders. The plug-in's hash would not do, since it changes with the compiler. A folder that an earlier job left has no such file: the job says so, and goes on.
It costs one more look into the cache of plug-ins.

**A further attack** found that a job with another `--import` or `--from` went on from the first one's `latest`, or gave its result, with exit code 0. `RESULTS/start` now says
what the first job began with, and another is refused. A shipped model was compared only if it was the first word, which it must now be. A folder of an earlier version has no `start`, and is not checked.
