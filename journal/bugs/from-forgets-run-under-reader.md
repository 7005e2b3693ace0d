# `--from` with `--forget-earlier` forgot a run under its reader

An independent test of the cluster found it. 0.2.0 has it too.

**How it showed.** A paused export failed after a third of its rows, and the run was gone.

**The cause.** A command with `--from` may itself be reading the earlier run, so it waited for no reader.

**The fix.** Each hold names its command, and so does the submission. It waits for all holds but its own.

**Tests.** `HeldRuns`, and the case.

**What it cost.** None.

At first each process had a random name in its holds. A paused client of the very same command then held the other up for good, which `test_a_second_client_succeeds...` showed. The name now comes from the command.
