# A job went on with a branch's seed

**Found by** an independent test of the batch jobs.

**How it showed.** Once the origin was deleted, `--from origin` was accepted for a chain with another seed.

**Cause.** The origin's seed was not stored, and the archive's stood in for it.

**Fix.** It is stored. Where it is not, the job is refused.

**Test.** `tests/cases/jobs/branchs_seed_passes_once_the_origin_is_gone.py`.

**Cost.** A chain of an earlier release whose origin is gone must leave out `--from`.
