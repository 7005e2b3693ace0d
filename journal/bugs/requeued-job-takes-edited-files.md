# A requeued job took edited files

**Found by** an independent test of the batch jobs.

**How it showed.** Before its first archive, it computed the next experiment.

**Cause.** Only an archive held the run.

**Fix.** A job that begins a run keeps its model and definition in its folder, and a requeued one starts from those. It is refused if the first state has changed, since that may be too large to copy.

**Test.** `tests/cases/jobs/requeued_job_takes_edited_files.py`, and `tests/system/test_identity.py`.

**Cost.** One copy of the stored model for each chain.
