# The profile called all work waiting

**Who found it.** An independent reading of the code.

**How it showed.** With SIGPROF blocked by whatever started halo, a busy model waited for all of its time.

**The cause.** A signal mask outlives `exec`.

**The fix.** Each thread that is sampled unblocks it.

**The tests.** `tests/cases/reports/profile_calls_all_work_waiting.py`.

**What it cost.** Nothing.
