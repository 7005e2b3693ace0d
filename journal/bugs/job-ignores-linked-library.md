# A job ignored another linked library

**Found by** an independent test of the batch jobs.

**How it showed.** It went on with the first job's library, with no word. So did `resume --model`.

**Cause.** Only the sources were compared.

**Fix.** The machine code counts too, where halo has not built the whole plug-in.

**Test.** `tests/cases/jobs/job_ignores_linked_library.py`, and `tests/system/test_identity.py`.

**Cost.** A job that names such a plug-in after a compiler's update is refused, and must give only `--steps`.
