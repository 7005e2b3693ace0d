# W37, W38: A folder's run was overwritten or resumed by another command

An independent tester of the clients found both.

## W37: `--reuse` reported another run

**How it showed.** `halo run --seed 1 --reuse` found its run finished, and was held up by a full pipe while another command overwrote the folder. It printed the digests of seed 2, and exited with 0.

**The cause.** The run was compared with the command once, and the watch then took whichever run the folder had.

**The fix.** The command reads the run's id before it compares, looks again if the id has changed when it has waited, and watches that id. The `folder` event carries it, and Python keeps to it.

**The tests.** `test_a_run_that_overwrites_the_same_run_meanwhile_is_not_reported` and `test_nor_does_python_take_it_for_the_run_that_it_found` in `test_reuse.py`.

**What it cost.** One more field in an event. A run that Python has itself begun still gets its id from a `status` right after its start.

## W38: Python's `stop` and `wait` did nothing

**How it showed.** A `Run` was stopped, and then resumed in a shell. Its `stop()` left the run going, and its `wait()` returned at once.

**The cause.** Both asked only the process that had begun the run, although that had ended.

**The fix.** Once that process has ended, they ask the folder. `wait` then follows the run as it does one that another process has begun, and so raises if it has been given another last step.

**The test.** `test_python_stops_or_awaits_its_run_that_another_has_resumed`.

**What it cost.** One `halo status` in each such call.
