# W38: Python's `stop` and `wait` did nothing

**How it showed.** A `Run` was stopped, and then resumed in a shell. Its `stop()` left the run going, and its `wait()` returned at once. An independent tester of the clients found it.

**The cause.** Both asked only the process that had begun the run, although that had ended.

**The fix.** Once that process has ended, they ask the folder. `wait` then follows the run as it does one that another process has begun, and so raises if it has been given another last step.

**The test.** `test_python_stops_or_awaits_its_run_that_another_has_resumed`.

**What it cost.** One `halo status` in each such call.

**Two more forms.** A tester of the fix found that a run which another had taken further, and which was at rest again, still replayed its own process. The mend for that took a `resume` that had died before its first save
for such a run, so that `wait()` returned at the old step, as the next tester found. A failure now stands unless the run is going on, or is done at the end that was asked.
The tests are `test_python_tells_the_steps_...` and `test_python_does_not_take_its_own_dead_resume_for_anothers`. The first was replaced before it passed: its first form gave the run another last step, for which `wait()` rightly raises.
