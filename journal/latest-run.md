# Which run a command means if it names none

**The problem.** `submit`, and then `watch`, `export` or `stop` with no `--run`, must mean the run that was submitted. Two mechanisms guarded that: a *rival* for a submission that was repeated beside an active run, and
[*turns*](bugs/w36-latest-run-after-a-repair.md) for the two sides of a split. They took five fields of the record, three of a status, and 170 lines, and still guessed wrong in two cases (W36):
for runs that had no turn, and when one disk with under 1.5 MB free kept a repeated submission from taking one.

**The rule.** Submitting or resuming a run marks it, and takes the marks off the others. A command with no `--run` is answered only if there is exactly one candidate. The candidates are the marked runs and the record's last, or all runs if none is marked.

It is a multi-value register, built from what each run has already. A mark names the change of the run that set it. When two histories of a run meet, the mark goes only if the history without it has seen that change.
So a record that was only lost or stale ends with one mark, and two sides that each took a run end with two. A repeated submission beside an active run adds a mark and takes none off. One field and 50 lines do all three.

| Option | Why it lost |
| --- | --- |
| Only if the cluster has one run, or one active run | Never wrong, but the second `submit && export` on a cluster would be refused |
| Refuse after every repair | It refuses after a record that was merely lost, and is still wrong where one side only repeated a submission, since no repair follows |
| Only on the branch on which the run was submitted | Every power cut begins a branch |
| The client's own last submission, in `known.toml` | Colleagues share that file, some can only read it, and a second terminal has another |
| A plain flag, joined by "or" | A run that has only stepped on from a stale record would stay a candidate. The change's name costs 15 bytes and three lines |
| After `forget` of the latest, the one before | That is what ae355da did. A script whose run a colleague has forgotten then exports another run, with exit code 0 |

## A repeated submission

It must commit, even if its run is the latest already: otherwise the disks are the same whether or not the user repeated it after the other side's submission. `halo submit` now always follows a repeat with `make_latest`,
which is an order, so it acts once and is answered only when two machines have the entry. Before, the coordinator held the request for a second, and then answered whether or not the turn was safe.

A commit that the witnesses cannot sync would block every later answer. So none is begun while half of them lack room for it, judged by the record's real size. The repeat is then answered only if the run is the sole candidate
and every node that the keepers have ever listed is a member, so that there is no other side. Otherwise it is refused, and names the run.

**A wrong guess.** "Every node" was first those of the last epoch, which the record lists. The first test of it failed: each side had recomputed a lost step meanwhile, in an epoch of only its own nodes.

**Cost.** A submission also rewrites the entry of the run before it. A repeat takes two more requests.

## What is left of L4

A side on which `recover` was given, falsely, answers without the other's work until the two meet or a client carries word across. [Nothing can tell](bugs/l4-recover-beside-living-machines.md) that from the machines' death.
The other open case, a run whose entry and saved steps are all on absent nodes that this side never listed, is the same partition, not yet ended for those nodes. We looked at it again and found nothing to add to the proof there.
Both are one limit. What could be mended was the guess afterwards: once the sides have met, no command is given the wrong run.

**Tests.** `TwoSides.AlsoIfOneDiskOfThatSideWasNearlyFull` was expected to fail, and passes. `TwoSides.ASideThatCanWriteNothingRefusesToMakeARunTheLatest`, and `LatestRuns` and the last `RecordMerge` tests in `record_merge_test.cpp`.

## `--from` had no way to name a run

The refusal said "give --run", but `submit`, `run`, `check` and `reference` have no such option for `--from CLUSTER_FILE`. So after `forget` of the latest run nobody could go on from another, short of resuming or
archiving it. The same gap broke [the storing of a lost import](copies-of-imports.md): the same `submit --from CLUSTER_FILE` now read the damaged run itself, which had become the latest, and failed with "no sound copy".
`--from-run N` ends both, and the warning of a lost import gives the words to add. The other option was for `submit` to notice the loss and open the origin by itself. That needs the command to be prepared twice, since only
then is it known to be a repeat, and does nothing for the first case.
