# H19: `resume --steps` passed the limit on kept steps

**How it showed.** A run with `--keep-every 1` could be resumed to step 100,000, which `submit` refuses since the record cannot hold so many. An independent tester of the clients, reading the code, found it.

**The cause.** Only a submission was checked.

**The fix.** An extension is checked in the same way.

**The test.** `test_a_resume_is_refused_if_...` in `test_local_errors.py`.

**What it cost.** Such a resume is refused, even if the model would have ended the run in time.
