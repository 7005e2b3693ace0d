# P30 and P39: `--timeout` did too little, and too much

The check of the promises found both at b7b70b9, with seeds 3812 and 3811.

## A command that was put off never ended

While a cluster said that it was behind, `halo status --timeout 2` ran for ever. So would any other command, and `halo doctor`, and for any other reason to wait.

**Cause.** The client counted only the time without an answer, and "not yet" is an answer.

**Fix.** A "not yet" now says whether the coordinator is at work on the request. Each request counts the time since it was made, or since that was last so.

| "Not yet" because | Counts |
| --- | --- |
| The record is behind or being repaired, or has lost the run or step that is watched | yes |
| Too few nodes are there, or an entry is not on two disks | yes |
| A drain is blocked by an unreadable copy or by lack of memory, or a history cannot be recomputed now | yes |
| A stop's step or save, a drain's moves, or a history's recomputation is under way | no |
| A submission waits for the nodes that are still joining, which takes a minute at most | no |
| The watched run is active, even if it waits for machines | no |

Without `--timeout` only `halo status` gives up, after 60 s. Other commands say why they wait, and go on by themselves (P38). At first every request for the status gave up, and an independent tester
found that `watch` and `resume`, which begin with one, did so too. `test_without_a_timeout_only_status_gives_up` shows it.

**Cost.** One field in a response. `halo submit --nodes N --timeout T` now fails if the nodes take longer than T to come. A command ends up to a second after its time, since
the coordinator holds each request for that long.

At first a submission's wait for joining nodes counted too. `test_a_job_goes_on_without_a_keeper_that_never_starts` then failed, since a first run gives the expected nodes a minute.

**The option that lost** was to end every request at its `--timeout`. A drain of a large node would then be reported as failed while it went well.

## A short `recover` never took effect

The keepers listen for 20 s before they act on an operator's word, and `--timeout 20` withdrew it just before. With less than 7 s it failed even on a cluster that worked.

**Fix.** The command does not withdraw while it lacks only time: in its first 12 s if any node has answered, and then for as long as a node says that it is only listening, up to 90 s.
Refusing short timeouts lost, since no number is always enough: the listening begins anew when a newer record is found.

**Cost.** Such a command may outlast its `--timeout`. One that no node answers does not.

**Tests.** `HeldUp` in `tests/unit/cluster`, two more in `LivingMachines`, and `test_timeouts.py`.
