# `resume` mended no damage

An independent test of archives and folders found it in 0.2.0.

**How it showed.** With a byte flipped in the last step, `resume` said "Done" at once, and `verify` still failed.

**The cause.** Nodes count a copy until they fail to read it, and nothing read any.

**The fix.** A resume with no step left has every copy read first, and the run is done only when the reconciler has tried all that lack.

**Tests.** `test_whole_runs.py`. The case `resume_mends_no_damage`.

**What it cost.** Such a resume reads the whole run.
