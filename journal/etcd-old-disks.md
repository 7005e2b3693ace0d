# etcd's members with old disks

*The figures were recorded in 5935ee7, 38d7749, d8949d8, 033446c, 488685b, 814b83d, 63741bd and 3a68d03, and none is of later code.*

## The problem

Raft assumes that a member's disk keeps what it confirmed. A machine restored from a snapshot, or a disk
whose cache lied, breaks that, and the member cannot tell. `experiments/etcd_alone.py` shows it on
etcd 3.4.23: with member 2 down, members 0 and 1 confirm `saved=200`; the power goes; member 1 comes back
with an older folder and forms a quorum with member 2. A linearizable read then gives **100**. For halo that
would be a step announced twice, and its checkpoint deleted as unknown.

## The design

**No member ever starts on a folder that it finds.** Each start is a new member on an empty folder. With a
live quorum, the old member is removed, and the new one added as a learner and promoted. Without one, etcd
is founded anew, empty, as the next *generation*. All that must outlive that is one value, the *anchor*,
which the coordinator secures before it tells a client anything.

The anchor cannot be kept in etcd, which is what it rebuilds. It lies in a small *record* on the disks of up
to five *witnesses*, with the generation and the list of etcd's members. The record is a Paxos register with
one writer, the *steward*. This is the one piece of agreement that we wrote ourselves, and only because we
know of no library that allows for a disk going back. Leases, watches, elections and epochs stay in etcd.

## Why it is safe

Paxos needs one thing: any two quorums share a witness that remembers what it promised and accepted.

1. A process draws an *incarnation* when it starts, and never stores it. The record seats witnesses by
   address and incarnation. A seated witness has been running ever since, so its memory is not old.
   A majority of seated witnesses is a quorum.
2. A restarted witness speaks from a disk. It counts only towards a *disk quorum*: 2 of 2, 3 of 3, 3 of 4,
   4 of 5. That shares two witnesses with every other quorum, and at most one of them has an old disk.
   An empty or damaged disk is an old one that shows it, so two of those count as one.
3. The same rule holds for writes as for reads (see the first wrong guess below).
4. Seating a restarted witness, dropping a dead one and adding a spare are all one operation: a change of
   witnesses by joint consensus. A candidate needs the quorum of the newest record that it sees, so one
   that starts from a stale list is led to the present one.

Anchors and generations pass through the same sequence of records. The record that founds generation g+1
holds every anchor secured before it, and after it an anchor of generation g is refused. So two founders
cannot both win, and an old etcd that wakes up with a quorum of its own can commit but cannot announce.
Members of different generations refuse each other by etcd's cluster id, and so do clients.

No step depends on a clock, except [the search for a newer record](stale-records.md) where a list of witnesses may itself be stale. Other timeouts only decide who acts and when. They can therefore be short, and
founding anew is the answer to everything that goes wrong inside etcd, a full quota included.

Models of this, and of a design with etcd as the authority, are in [one-consensus.md](one-consensus.md). They added two rules for empty disks.

## What cannot be had

With three machines, `secure` must work on two, say A and B. After a power cut A and C return, and B does
not. Either B is gone and A is good, or A is old and B is only slow. A and C see the same in both cases.
So three machines wait for the third or for `halo cluster recover`. Going on after some grace period would
have been convenient, and would lose a saved step in the second case.

Two things make this rare. Witnesses are cheap, so any live node becomes one, up to five, although only three
run etcd; from four on, a machine gone *and* a disk old are survived with no operator. And a dead witness is
dropped within seconds, so a cluster of three that has been running as two restarts as two.

## Wrong guesses

These were found by reasoning, before any code:
- *Only the founder needs the larger quorum.* An old disk also forgets its promises. With steward A paused,
  B takes over with C; C restarts on an old disk; A wakes and writes to A and C. Both succeed.
- *A restarted witness can catch up by asking the others, and then count again.* With five, its lost promise
  may still sit in a candidate's tally while the others have not yet promised. Treating it as a new witness
  closes that, and needs no mechanism of its own.
- *Keepers that are all empty are a new cluster.* They may be three replacements, beside two surviving
  witnesses. We had them wait 1.5 s, in which a survivor's call would reach them. That was a guard and no proof,
  and it lost a run: see [founding.md](founding.md).

The tests with real etcd found one more: after a power cut, nodes were first handed the dead generation,
with its long outdated anchor, because a new steward begins by repeating the record that it found.

## When to remove a member

At first a member was removed as soon as its node had been silent for 5 s. The fault tests passed, but their
logs showed a second rollback after some power losses. A dump of etcd's goroutines gave the cause: etcd 3.4
applies nothing while it closes its streams to a removed member, and a stream to a silent machine, once its
socket is full, takes several write timeouts of 5 s to fail. The coordinator's lease ran out meanwhile.
Longest gap between saves after the removal, on four nodes saving many times a second (load 60 to 100):

| Removed after | Gaps |
| --- | --- |
| 5 to 8 s | over 3 s in five trials of six (they were cut short for the dump); 6.7 s in the first log |
| 18 to 20 s, our first fix, which made it worse | over 3 s in seven trials of eleven, up to 14.8 s |
| 93 to 95 s | 0.2 to 0.4 s in four trials of four |

So a silent member stayed for 90 s. That seemed cheap, since a second loss meanwhile only costs a generation.
A member whose machine refuses connections has no such streams, and is removed at once.

## Replacing a silent member in seconds

The 90 s broke a test that cut three machines' power 25 s apart, and [the test was eased](fault-test-review.md). With the
test restored, the streams had to fail sooner. etcd 3.4 has no flag for that. But it writes them on connections that it has
accepted, and the node is its parent. So the node borrows the listening socket with `pidfd_getfd` and sets `TCP_USER_TIMEOUT` to 3 s,
which every accepted connection inherits. Each member reports whether that worked. If all the running ones say so, a silent
member goes 5 s after its node is counted as down. Otherwise the 90 s remain: before Linux 5.6, or where tracing a child is forbidden.
Since [S2](bugs/s2-floods.md) the node accepts those connections itself, so it borrows nothing, and the timeout holds on every kernel.

`experiments/silent_member.py`, on four nodes that save every fifth step, at loads of up to 120 on 32 cores:

| | Trials | Replaced after | Longest gap between saves | Trials with a second rollback |
| --- | --- | --- | --- | --- |
| Wait 90 s | 3 | 94 to 95 s | 0.7 to 0.9 s | 0 |
| Remove early, with no timeout | 9 | 9 to 16 s | 0.3 to 17.2 s | 4 |
| **Remove early, with the timeout** | 9 | 9 to 11 s | 0.1 to 1.4 s | 0 |
| The same, with the machine frozen in place of a power cut | 3 | 9 to 12 s | 0.3 to 0.5 s | 0 |
| The same, saving every 50th or 2,000th step | 3 and 3 | 9 to 11 s | 0.2 to 0.8 s, and 2.1 to 3.2 s | 0 |

Two other ways were thought through and not built. Adding the replacement first makes four voters, of which the next loss leaves
only half. Watching how full the sockets are, through `sock_diag`, needs no permission, but a full one must still be waited out.

The simulated etcd does not freeze, so only `test_replacing_a_silent_etcd_member_costs_no_second_rollback` can show that a member
went too early, and by the table it does so in about half of its runs. A quarter of the simulated schedules have no timeout.

## Start-up

Time from starting etcd to its first write, without TLS; nine starts each, on a busy machine (load 15):

| Members | Heartbeat, election | Median | Range |
| --- | --- | --- | --- |
| 3 | 100, 1,000 ms | 2.34 s | 1.14-2.54 s |
| 1 | 100, 1,000 ms | 0.73 s | 0.15-1.06 s |
| 1 | 20, 100 ms | 0.12 s | 0.09-0.15 s |
| 1, no fsync | 20, 100 ms | 0.11 s | 0.08-0.15 s |

So `halo run` uses one member with short timers, which cannot hurt a member that has no peers. If it dies,
the next generation is founded on another node. Clusters use three, so that losing one costs no generation.
Members run with `--unsafe-no-fsync`. It gains nothing at start-up, but a folder that is never read back
need not be synced, and etcd then cannot be held up behind a checkpoint on the same disk.

## Evidence

`keeper_test` runs the real protocol in the simulator: 60 faults a schedule on 2 to 8 nodes, with every node
securing anchors all the time. The check is that each generation carries every anchor that any earlier one
ever secured, also afterwards, and that all nodes go on once the faults end.
5,000 schedules (`HALO_KEEPER_SEEDS=1000:5000`; 26,012 foundings, 15,802 promotions, 32,000 old or empty
disks) found no violation and no hang, nor did 5,000 others (`10000:5000`) after the last change. To see what that is worth, bugs were planted one at a time:

| Planted bug | Of 250 schedules | Other tests that fail |
| --- | --- | --- |
| A majority of disks is a quorum | 7 | the quorum's proof by enumeration, four scenarios |
| An anchor of an ended generation is accepted | 240 | eight scenarios |
| A write counts before it is synced | 3 | none |
| Every empty disk counts | 0 (they roll back one disk at a time) | one scenario |
| Witnesses change without joint consensus | 0 | none at first; a scenario was added |
| A witness breaks its promise | 0 | none at first; a test was added |

The last two rows are the lesson. Stewards step down by timeout long before those rules matter, so random
faults hardly ever reach them, and they need tests aimed at the very message.

With real processes and etcd, `tests/system/test_{lost_nodes,lost_disks,partitions,many_faults}.py` cause each
fault of docs/faults.md in network namespaces, and hold every client's record against the reference. They cannot
lose unsynced writes; only the simulator does that. What they found is in [bugs.md](bugs.md).
