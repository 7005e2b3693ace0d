# W37: `--reuse` reported another run

**How it showed.** `halo run --seed 1 --reuse` found its run finished, and was held up by a full pipe while another command overwrote the folder. It printed the digests of seed 2, and exited with 0.
An independent tester of the clients found it.

**The cause.** The run was compared with the command once, and the watch then took whichever run the folder had.

**The fix.** The command reads the run's id before it compares, looks again if the id has changed when it has waited, and watches that id. The `folder` event carries it, and Python keeps to it.

**The tests.** `test_a_run_that_overwrites_the_same_run_meanwhile_is_not_reported` and `test_nor_does_python_take_it_for_the_run_that_it_found` in `test_reuse.py`.

**What it cost.** One more field in an event.

## A run that Python itself began

**How it showed.** The author of that fix noted it. If a short run had ended and been overwritten before Python's first `status`, the `Run` stood for the other run.

**The cause.** A new run has no id yet at the `folder` event, so Python took whichever that `status` gave.

**The fix.** A `submitted` event follows with the id, and Python keeps to that.

**The test.** `test_nor_for_the_run_that_it_began`, which failed before.

**What it cost.** One more event from `halo run --json` with `--reuse` or `--dir-in`.
