# A job went on with a branch's model

**Found by** an independent test of the batch jobs.

**How it showed.** A job that named only `--from` was accepted in the folder of an edited model.

**Cause.** The origin's model was compared with a note of itself.

**Fix.** It is compared with the archive's, by [one identity](../one-identity.md). The first job notes the answer, for when the origin is gone.

**Test.** `tests/cases/jobs/from_goes_on_with_a_branchs_model.py`, and `tests/system/test_identity.py`.

**Cost.** New fields in `JobOrigin`.
