# H24: `--reuse` refuses the same run, or drops options in silence

**How it showed.** Of two equal commands at once, as from a pool of Python processes, one was refused. `./m.cpp` was another model than `m.cpp`.
A run that was continued with another `--copies`, `--save-every` or `--rule-timeout` kept its own, and did not say so. An independent tester of the clients found all three.

**The cause.** A command decided what to do before it had the folder's lock, and gave up if the folder had changed by then. The source's path is in the plug-in, as it was spelt.
A resume carries only a last step.

**The fix.** A command that finds the folder taken looks again, and so follows or reports the other's run. It gives up after two minutes without a record there. A `.` is left out of the path.

A run still keeps the options with which it began. None of them changes a result, and to change them would take a new order in the protocol. So a command that asks an unfinished run for others is refused, with exit code 2,
and changes nothing. It says how to go on with them, by `--from`. A finished run is reported whatever they are. A model whose folder has moved is still another model, which errs on the safe side.

**The tests.** `test_equal_commands_at_once_...`, `test_a_dot_in_...` and `test_a_run_that_goes_on_names_...` in `test_reuse.py`.

**What it cost.** The later command waits up to five seconds for the lock before it looks again. A run that an earlier version began as `./m.cpp` is not reused, though it can be resumed.

**A warning lost.** The first fix only warned, so that a notebook's cell could be run again with another `save_every`. The run then did not get the copies, the saves or the time limit that the command asked for.
Such a cell now raises `BadInput` until the option is put back or left out. `test_a_run_does_not_go_on_with_other_options_than_the_command_asks` failed with the warning.

**A stopped run.** An independent attack gave four equal commands at once on a stopped run. Most saw it still stopped, and exited with 1, while the first resumed it. They now wait, for a minute at most, until the holder of the folder has resumed the run or let go:
`test_equal_commands_at_once_share_a_run_that_was_stopped`.
That fix first took a running run for a stopped one, so the second command sat out the minute, and resumed a run that was stopped meanwhile. Another independent tester found it.
`test_a_command_that_finds_its_run_going_follows_it_at_once_and_undoes_no_stop` shows it.

**A stop that came during the wait.** An independent tester of the clients began equal commands on a new folder, and stopped the run within five seconds. A command that was still waiting for the lock then resumed it.
A command now remembers which stop, if any, it saw at its first look, and resumes from no other: it reports the run as stopped. `test_a_command_that_waited_for_the_folder_undoes_no_stop_that_came_meanwhile` forces the race.
Stops were first told apart only by the run's id and the number of its announcements, so one that followed a resume with no new save was still undone, as the author of that fix noted.
The number of orders that the run has obeyed now counts too: `test_nor_one_that_follows_a_resume_with_no_new_save` failed before.

**A resume that was not yet told.** The same tester saw a waiting command exit with 1 while the run went on. The disks have a resume before the coordinator tells of it, and its watch began in between.
It now waits while the coordinator says stopped and the disks say active. `test_a_command_follows_a_run_whose_resume_is_slow_to_be_synced` slows the syncs to show it.
