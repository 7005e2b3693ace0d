# One consensus, or two

## The problem

Every commit passes through etcd's Raft and then through a Paxos register of our own ([etcd-old-disks.md](etcd-old-disks.md)). etcd is wiped at each
start, so all durability rests on our code, and there are three leaders. We would rather have etcd as the authority, with a small *guard* beside it:

- etcd is durable, and holds the record;
- each commit is also synced on some nodes before it is announced;
- a new coordinator hears from enough of those, and repairs an etcd that is behind, before it announces or deletes.

The guard was to replace the register if it showed that no epoch is used twice, no deposed coordinator announces or deletes, no step is announced twice,
nothing confirmed is lost and no old disk votes; kept every row of docs/faults.md; and was clearly simpler. If it needed ballots, it would be Paxos again.

**The register stays.** The guard can be made safe without ballots, but then it waits where the register goes on, and it is not simpler.

## The models

Both are in `tests/spin`, and share their disks, faults and quorums. A writer's step is one node's handling of one request, at any time, so all delays,
losses, pauses and partitions are orders of steps. A commit appends a digit to a log, and whatever is confirmed must extend all that was confirmed
before. That one assertion covers epochs, announcements, submissions and deletions. The register's model also asserts that a deposed steward cannot prove its office.

They are models of safety, written by hand. They leave out timers, founding and etcd's own Raft. `halo cluster recover` was [added later](stale-records.md#evidence).

## The guard, at its best

We gave it every advantage. When a member votes from an old disk, its etcd only goes back. It never has two leaders, and never needs rebuilding.

1. **Witnesses take any higher version, and a coordinator syncs what it found before it builds on it.** Then only one record of each version reaches a quorum.
2. **The witnesses' disks can be old too**, so the guard needs the register's incarnations, its larger quorum after a restart, and its joint changes.
   Without the larger quorum Spin finds a loss at once.
3. **Ties.** Coordinator P commits x as version 8, and is paused while syncing it. A disk goes back, and etcd with it. Q hears from a quorum, finds
   version 7, and commits y as version 8. Reading has promised nothing, so both now race to the witnesses, and either may be announced. Then a witness
   dies, and R finds x on some and y on others. Only the dead one knew which had a majority.

| At a tie, R | Spin |
| --- | --- |
| Believes etcd | Finds a confirmed commit lost |
| Believes the other record | The same |
| Goes on if one of them cannot win, and otherwise waits | Safe within the bounds. But it waits although most witnesses are running, until the dead one returns or an operator guesses |
| Never meets one, since a witness that has been read refuses earlier coordinators | Safe, and does not wait. That refusal is a promise, and etcd's term cannot number it, having gone back too. These are ballots: Paxos |

Larger quorums would settle a tie, as in Fast Paxos, but three machines could then lose none.

| Criterion | Guard without ballots | Register |
| --- | --- | --- |
| Nothing used twice, announced twice or lost; no deposed coordinator acts | Yes, if it waits at ties | Yes |
| No old disk votes | **No.** A durable member votes in Raft before anything can check it. Wiping it at each start is what we do now | Yes, but for the one that a larger quorum outvotes |
| Every row of docs/faults.md | **No.** A pause, an old disk and a crash can stop it with most witnesses running | Yes |
| Clearly simpler | **No.** It saves the steward's election and the promise, under 400 of the protocol's 2,250 lines. It adds ties, the repair of etcd, and an answer to who rebuilds an etcd that has no quorum, which we did not find without ballots | |

If one consensus is still wanted, the way is the other one: let the register elect the coordinator, and drop etcd. That leaves more of our own code in charge and not less, so we did not try it.

## What Spin found in the register

Writing the model raised two doubts. Spin confirmed both, and found the third. Each needs two wiped disks and a node that is paused at the wrong moment, which 10,000
random schedules had never produced: they wipe no disk until the last has made up for all that it forgot, and their clocks run during a pause.

| Fault | Mended by | Transcript, which fails without it |
| --- | --- | --- |
| A candidate collects one promise, which is wiped; its node is seated again; and so with a second. The votes add up to a quorum of which nobody remembers | It asks again when it sees a newer record | `early_votes.txt` |
| A steward sleeps while two witnesses are drained and wiped. It wakes and gives them its old record, and they are then its quorum | An empty disk is filled only after a quorum, with at most one empty disk in it, holds a version made since | `wiped_after_a_drain.txt`, `two_empty_disks.txt` |
| Two writers each count one witness's answer from before its wipe, and the other's from after | A candidate also asks again when it sees an empty disk | None; only the model reaches it |

One limit is real, and docs/faults.md had it too narrow. A disk quorum allows for one bad disk. An empty one shows itself, so any number of those only make the cluster wait.
But one that is silently old, beside a second that is old or empty, can outvote an absent witness, even if most witnesses never restarted. Refusing that would
mean refusing every power cut after which one machine is gone. A test holds the model to this limit.

## Wrong guesses

- *The guard fails at once without ballots.* It does not. One record for each version is a real consensus for as long as there is no tie.
- *A record cannot win if too few hold it.* Our first rule for ties counted its holders, and lost a commit with four witnesses: one that has answered may still take it later. Only the holders of its rival count.
- *Proving the steward's office is enough before an empty disk is filled.* The lost promise may still be in a candidate's tally. It takes a new version, which that candidate must meet.
- *The first model was right because it found the planted mistakes.* With one commit it missed two of them, since its steward learned of restarts only by committing. Each mistake is now planted at bounds that are also checked without it.

## The searches

Every search that must hold is exhaustive, and fails if it is cut short. There are two writers unless it says otherwise, and one or two commits.
`tests/spin/test_agreement.py` has the exact bounds.

| Model | Bounds | States | |
| --- | --- | --- | --- |
| Register | 3 witnesses, an old disk, etcd founded anew | 599,246 | |
| | 3 witnesses, an old disk, any change of witnesses | 202,503 | |
| | 4 witnesses, two empty disks at once | 1,021,672 | |
| | 3 witnesses drained and wiped, for a fourth | 617,873 | |
| | 3 witnesses, an old disk, three writers | 6,809,674 | `--long` |
| | 3 witnesses, an old disk, a restart or power cut, any change | 18,163,158 | `--long` |
| | 3 witnesses, two empty disks in turn, each seated again | 7,038,304 | `--long` |
| | 5 witnesses, two empty disks at once | 11,620,144 | `--long` |
| Guard that waits | 3 witnesses, an old disk, any change | 515,406 | |
| | 3 witnesses, an old disk, three writers | 1,129,132 | |
| | 4 witnesses, an old disk, three writers | 12,081,628 | `--long` |
| Guard with ballots | 3 witnesses, an old disk, three writers | 854,868 | |

Seven mistakes are planted in the register and one in the guard, and all are found. The short cases take 10 s on four cores. With the long ones it was 11 minutes
on four cores of a machine with a load near 100, and a search may take 6 GB. Five witnesses with two commits and two empty disks did not fit into 5 GB.

After the fixes, 3,000 new schedules of `keeper_test` (seeds from 20,000) and 1,000 of the simulation (from 600,001) had no failure.
