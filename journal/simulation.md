# The seeded simulation

**The problem.** The promises are about rare orders of events: a power cut between a sync and its reply, a
coordinator that wakes after its successor has saved. Tests with real processes try a few faults a
minute, and cannot repeat one that failed.

So the real node, coordinator, client, vault, stepper and keepers' protocol also run in one thread on
simulated time (`src/platform/sim/`), and `tests/simulation/` attacks them.

    build/bin/halo_simulate --seeds 1..20000 --paths      # the campaign, and what it reached
    build/bin/halo_simulate --replay 366                  # one schedule, with every fault and log line
    build/bin/halo_simulate --seeds 600000001..600002000   # with many broken links, and nodes that cannot load the model
    build/bin/halo_simulate --seeds 800000001..800002000   # with the record lost; from 850000000, also with splits
    build/bin/halo_simulate --seeds 801000001..801002000   # from here on, the nodes that know best often return within 20 s
    build/bin/halo_simulate --seeds 10000000001..10000002000   # any seed plus 10,000,000,000: blocks wait for the disks in a save
    build/bin/halo_simulate --seeds 1000000001..1000000020   # 1,000 nodes each

## One schedule

A seed chooses 2 to 43 nodes, a small model's settings (messages, a grid, unbounded jumps, crowding), the
save interval, codec, copies, random layouts, an import, an earlier run, and how slow disks and links are.
Up to 42 faults follow, often overlapping. Each is aimed at a moment, such as a hand-over's frame or a
record that has just been secured, and often at the node that is acting or at the coordinator.

| Who checks | What |
| --- | --- |
| Two watchers, which also restart | The same saved steps, in order, with no gap or repeat; each digest, ledger row and observable is the reference's |
| The auditor, at every secured record | Each piece is synced on enough simulated disks, but for copies that a fault destroyed; records form one chain across coordinators and generations |
| The schedule, once faults stop | The run finishes [at its usual pace](#pace-hung-disks-and-operators). A new watcher is told the whole history. All that is kept reads back with the reference's digest, regains its copies, and no other save is left on a disk |

Faults stay inside the promises chiefly in two ways. They spare the last copy of what cannot be recomputed,
and a witness's disk goes back only once the last one that did has caught up. There are more, each of which could hide a bug: few kinds of fault
last for ever, and the simulated operator is patient, and repeats a command that has had no effect.

## Decisions

- **Interfaces, not intercepted system calls.** Four small interfaces were cheap, since the code was
  written against them. The risk is that the imitation is wrong, so each has one contract test that runs on
  both, and 200 random transactions must get the same replies from the simulated store and from etcd.
- **Work runs at the end of its simulated time.** That is when a dangling reference is likeliest to show.
- **A process for each seed.** A failed check, a crash or an endless loop is then one line of the report.
- **Rare paths are counted from the logs**, with names and numbers struck out. The engine needs no counters
  of its own, and a path that is worth counting is worth telling the operator.
- **Each schedule favours half of the kinds of fault**, so that the same kinds meet each other often.

## Results

**The final check**, on commit c4794f7 with seeds that had never been run: 100,001 to 120,000, with 117,899 faults, and
1,000,100,001 to 1,000,100,004, of 1,000 nodes. There was **no violation or hang**. It took 12 minutes on 10 cores of a busy machine.

The campaign before it, on the engine of commit 3dcbeb4: **seeds 1 to 20,000, with no violation or hang**, in
7 minutes on 11 cores of a busy machine. Also clean: 20 schedules of 1,000 nodes (about 18 s of CPU and
0.8 GB each), 2 of 2,000 nodes, and, on earlier code, 1,000 under the address and undefined-behaviour
sanitizers. The two campaigns of 20,000 before it had 5 failures and 1.

The table counts seeds 1 to 20,000 and the 65 seeds that once failed. They had 121,721 faults of 34 kinds.

| Path | Schedules that reached it |
| --- | --- |
| A fault on the coordinator | 15,287 |
| A fault aimed at a copy, a secured record, a hand-over | 6,604; 6,566; 3,032 |
| A recovery under a new coordinator | 9,319 |
| The history outgrows the record | 4,649 |
| An old disk; an empty one | 3,095; 3,036 |
| A power cut everywhere, with one disk old or empty | 2,481 |
| The balancer moves blocks of its own accord | 1,660 |
| A node finds its copy damaged | 1,509 |
| A saved step cannot be had, and is recomputed | 767 |
| An operator must declare a machine gone | 128 |
| Only the last-resort time-out ends a stall | 14 |

What it found is in [bugs.md](bugs.md). Every seed that ever failed runs with the tests, but a seed names
the same schedule only while the code is the same, so those are a memorial more than a guard.

## What went wrong with it

- **The first 100 seeds passed, which proved little.** Most bugs showed in one schedule in a thousand.
- **Three of twelve planted bugs survived the first 300 seeds** ([planted-bugs.md](planted-bugs.md) has the
  present figures). Two were a deposed coordinator that commits, and trusting an old disk: the auditor had
  silently skipped a record that was older than it should be. Checking the chain caught them in 15 and 9
  of 3,000 schedules. The third was accepting frames of an old epoch. No fault let one lane overtake another;
  with that fault, and four further defences removed, it was caught in 2 of 1,500.
- **It missed a loss of data that real processes found**: steps were announced while the model had one
  copy. The auditor excuses copies that faults destroyed, and the faults spare the last one.
- **The test itself was wrong seven times.** It lacked the operator whom the cluster rightly asks for when
  a keeper is destroyed and another fails. It gave a restarted client its last life's replies. It did not
  count a copy that cannot be synced as lost. It took chapters of history for something recomputable, and a
  half-made copy for a whole one. Its slow disk stayed slow for all that was queued. And two runs that were saving steadily outlasted its
  20 minutes. Overtime was then allowed, until [a limit from the usual pace](#pace-hung-disks-and-operators) replaced both.

## The changes to the test, reviewed

Someone who had written none of it read each change, and replayed the seeds behind four of them on the code of that time.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| Overtime while each minute brings a saved step | Yes. With their faults taken out, seeds 17606 and 18128 still need 28 minutes | **No, the limit is looser.** A stall still fails, but a run that faults have left slow for good now passes. A limit from the same scenario without faults would be as strict |
| Faults spare the last copy of a chapter of history | It did not do what its comment said, since it did not recognise a chapter's name | **No, and it hides a limit of the system**: see below |
| Faults spare a last whole copy beside a half-made one | Yes. In seed 13404 two disks went back within 6 s, and the last step of the finished run could not be read. Nothing promises to outlive the loss of both copies | Yes. Only such faults are held back, and schedules that may lose saves still cause them |
| A slow disk draws its delay when an operation starts | Yes. In seed 18869 a fault of 11 s blocked a disk for 22 minutes after all faults had ended. It was one of only two undrained machines, so the run had to wait. Given more time, the old test ends with every promise kept | The checks are, but **the fault is milder**: no schedule now has a disk that hangs for many minutes. That seed also showed that clients then see a recovery about every 20 s |
| Each life of a client has its own name | Yes. A real client is named by a number drawn for each process, so it cannot get its last life's replies | Yes. Nodes keep their names |
| The operator is called only with three witnesses or fewer | Yes, it was too lenient | Stricter. Two gaps remain: any second fault still counts, however harmless, and a node with no record counts as having few witnesses. With the second closed in a scratch copy, 3,000 schedules passed, and 24 called the operator |

**A lost chapter was never recomputed, although it could be.** In seed 13513 both copies of one were destroyed, and both
watchers were still waiting after 200 minutes. We changed the faults, where we should have changed the system. Now the
sparing is gone, a fault aims at chapters, and they are recomputed ([lost-history.md](lost-history.md)).

## Pace, hung disks and operators

The review above left three gaps. All are closed, and closing them found three bugs ([bugs.md](bugs.md)).

**Pace.** Once faults stop, the run has 3 minutes plus twice what the same scenario takes with no faults. That is
measured in a second world, and only if the 3 minutes are not enough. But most runs are so short that any lasting
slowness would hide in those minutes. So three schedules in ten end with *encores*: the finished run is extended by ten
steps, which may take 5 s plus twice the usual time.

**Hung disks.** One kind of fault hangs a disk for up to 5 minutes, among all the others. That alone shows little, since a
run that waits for the disk passes too. So where a machine can be spared, a disk hangs *for good* during an encore. That one must end,
the next must have the usual pace, and a third must outlive the loss of another machine. 64 of the first 300 schedules
failed. With the first fix 2 of 600 did, where the disk had hung while the cluster was idle.

**Operators.** One is now called only in the three cases of `rescue.hpp`, judged by the newest record on any disk and by which
witnesses have really restarted. Faults that keep no node away excuse nothing. This found no bug.

**Lost history.** Half of the schedules that may lose saves now have several chapters. Faults take every copy of some while the run steps,
and again once it is done, when up to five more faults of any kind follow. A new watcher must be told everything.
At first half of those losses led to no recomputing, because the coordinator still had the chapter in memory.

With all this, seeds 1 to 11,000 had **no violation or hang**, as the code grew, and nor had two of 1,000 nodes or 120 under the sanitizers.
Of the last 6,000, 1,530 had a disk that hung for good, 864 recomputed history, and 57 called the operator. A schedule
takes about twice the processor time that it did. Schedules of 1,000 nodes have no encores. etcd's own disk does not hang here.

### These replacements, reviewed

Again by someone who had written none of it.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| A limit from the usual pace, in place of 20 minutes and overtime | Too lenient: a run that faults had left slow for good passed | Stricter where the usual pace is under 8.5 minutes. **Above that it was looser**: a run that usually takes 28 minutes could stand still for most of an hour. Now both rules hold, unless history may be being recomputed. Seed 18128 goes into overtime, and fails if the gap is cut to 1 s |
| The operator comes only in the cases of `rescue.hpp` | Too lenient, in the two ways named above | Stricter: each case needs three witnesses or fewer and a fault that kept a node away, or an unfounded cluster. The operator now comes after one minute and not two, but only in those cases. One case was added to [faults.md](../docs/faults.md) with the test; it follows from the table of power cuts there |
| Faults no longer spare a chapter's last copy | Yes, it hid a broken promise | Stricter. The fault that takes a whole piece now sometimes takes a chapter instead |
| Hung disks, encores and late watchers | | Additions. No fault was removed, and none lost weight |

## The check after the faster engine

| Commit | New seeds | Failed | Why |
| --- | --- | --- | --- |
| 7b4f214 | 300,001 to 320,000, with 128,035 faults, and six of 1,000 nodes | 2 | Seeds 313669 and 316232, below |
| 06bede6 | 400,001 to 420,000 | 19 | The test's reader never exited: below |
| 74b3b16, with the engine of 06bede6 | 500,001 to 520,000, with 130,088 faults, and six of 1,000 nodes | **0** | |

No schedule showed a wrong bit.

- **313669 found a broken promise by a mistake of its own.** A bit was flipped in a half-written piece. The auditor forgot that when the file
  grew, and let a fault wipe the only other copy. So a kept step was lost, and nothing recomputed it. Schedules that lose saves on purpose
  had never shown this, because they skipped reading back. The engine was fixed first, and the seed then passed on the unchanged test.
  Now every schedule reads back, and the auditor remembers such damage.
- **In 316232 the test was wrong.** It read the saves back a second before the holder of a damaged copy had rejoined. Nothing reads a copy
  unasked, so the damage stayed. It now waits until every surviving machine has joined, and fails if one never does.
- **So it was in the 19.** The pieces of a save that had been recomputed stayed on the disks, and we first took that for a leak. But no save
  is deleted while a client that has listed it lives, and the simulated reader lived for ever. It now exits, as `halo verify` does.

Each of the three changes to the test was read by someone who had not written it, and found as strict. The 21 seeds now pass.

## Operators

An independent test lost a whole run twice with nothing but `halo drain` and `rm`, after 60,000 schedules had passed.
The simulation had been built from the same assumptions as the engine, and so stayed inside them:

| It assumed | So it never |
| --- | --- |
| A drain is an event, like a fault | Acted on the answer. The drained node kept running, and kept voting |
| The faults must stay within docs/faults.md | Wiped two witnesses together. That page excluded the loss of all keepers, and we had written both |
| Every client knows every machine, and the machines are fixed | Asked how anyone finds the cluster |

A command's answer is a promise, and the only test of it is to rely on it. Seeds from 900,000,000 have an operator
(`operator.hpp`) who drains up to all but two machines at once, or replaces each in turn, among the usual faults, and wipes each the moment
that it is released. No copy that goes that way is excused. A third kind wipes all keepers, with the other machines paused, off, cut off or running,
and then calls `halo cluster recover`. Nodes and clients know only what their files say, which are shared, their own, or read-only.
Earlier seeds draw the same scenarios and faults as before.

Those runs are mostly over before a node has [glided in or out](joining-and-draining.md). So seeds from 950,000,000 have runs of 150 to 400 steps, with rounds in which
several machines come and go at once, some with more than one level in the tree. Three faults in four are aimed at a change of the nodes or a hand-over.
A schedule with no faults may not lose an epoch.

The first 4,000 such schedules, on an engine that already passed the new tests with real processes, had 9 failures
of three kinds ([draining.md](draining.md), [founding.md](founding.md)). One of the nine also showed a wrong premise in the new test: its operator replaced
every keeper before one of the first nodes had ever been in touch, which no cluster could find. The operator now waits until each has been listed once.
Seed 900011795 later showed the same of the operator who drains several at once, who now waits too.

To see what these schedules are worth, each old fault was put back. Releasing a node without the keepers fails 9 of the 90 schedules that the tests run, and
ignoring the founding fails 31. On the final code, seeds 900,011,001 to 900,013,000 had no failure.

One failure was taken for the test's. It was [the engine's](fault-test-review.md), and was mended in 34002fa. In seed 900008485 of the engine of that day, a fault took every copy of the model of the *earlier* run that some
schedules have, before any node had loaded it. The cluster rightly asked for it again, but the simulated user supplies only the main run's model.

## A substance, feedback and deep regions

The model `gossips` has no solver and no readings, and its regions are a few radii wide. We had assumed that its blocks ran ahead of each other
as real ones do. A tap on the rules (`rule_tap.hpp`) showed that in seeds 1 to 60, a node's blocks were 2 steps apart in 4 schedules, and never 4.

Seeds whose digit of millions is 5 run `foragers` instead. It lives in a tube 32 long for each node, and has a metered substance, a reading, and a condition
that sets off doses, new agents and long moves. Two other ways were passed over. New fields in `gossips` would change the size of every piece, and so every
old schedule. A range of its own would not combine with the ranges that add operators or faults. With the tap, seeds 1 to 60 reach each old path exactly
as often as before.

| Of seeds 5,000,041 to 5,003,000 | Schedules |
| --- | --- |
| A condition is met | 2,823 |
| A node's blocks are 2 or more steps apart | 1,508 |
| 4 or more | 847 |
| A fault is aimed at a frame of the solver, or of a tally | 1,054 |

The first version had blocks 4 steps apart in only 2 of 40 schedules. Smaller blocks, longer lags, and rarer saves and random layouts made that 11. The test
fails if no schedule gets there (`--must-reach`).

Those seeds and 500 with operators showed no wrong bit, and two failures.

- **5000308 was the engine's.** A node that failed at every step was taken back after each term of probation. The others stored their state for it, and its next
  failure threw that state away. With only the last step saved, each return cost all steps so far. A recovery now starts from that state. Clients are told the
  last saved step as before, since they know no other. Nothing repairs that state's copies, so it is given up after two failed restores. Announcing it
  instead would have made the saved steps differ from run to run.
- **905000394 was the simulator's.** Work took its time as drawn when it was queued. A node queued a restore while its processor was 100 times slower, and was busy
  with it for 532 s after the faults were said to be over. The engine is right to wait, since a slow processor is no death. We tried counting the time to recover from
  the end of such work. But that gives the whole cluster longer, also where the slow node holds nothing up, so the deadline is again what it was. Now the queue speeds up
  within a second of the processor's recovery, as real work would. The same times are drawn, so a schedule changes only from the end of such a fault. On the code in which the seed failed, this change alone makes it pass.

With the first mended, and that later deadline, seeds 1 to 2,000, 900,000,001 to 900,000,500, 5,003,001 to 5,006,000 and 905,000,501 to 905,001,000 had no failure.
Changes to the keepers have since given both seeds other schedules, in which neither fault occurs. A unit test in `membership_test.cpp` keeps the first.

Under the sanitizers, the 40 new schedules of the tests take 162 s of processor time, and an old one takes 3.9 s. To pay for them, the address sanitizer no
longer notes a stack for each allocation. Seeds 1 to 30 then took 102 s in place of 115 s, side by side, and the tests have over 500 such schedules.

## Old seeds keep their scenarios

Two changes had given old seeds other schedules. One more draw, for how late the holders return, changed every seed that loses the record. It is now made only from 801,000,000 on.
That keeps both kinds: the first seeds are as they were written, and all that have failed since were found with the draw.

Bounds on a save's memory had been given to two seeds in three. They now come with adding 10,000,000,000 to any seed, and the rest of the scenario stays. So 600001090 and 10600001090 name
the two scenarios in which that seed failed. The tests then had 120 schedules with bounds, where they had had about 490, and [now have as many again](fault-test-review.md#a-sixth-review-the-simulators-charges-bounded-saves-and-the-tests-of-gaps).

## The price of small work

Each task of a simulated processor or disk takes a drawn time, however small it is. That is harsh on purpose, and [has found bugs](slow-restores.md). But the tests shrink a save's bound on memory from
8 MiB, and its chunks from 240 KiB, to as little as 1 and 512 bytes. That multiplies the tasks and not the work, and three seeds failed by their pace. We guessed one cause, and traces showed two.

| Seed | One step, as traced | Now |
| --- | --- | --- |
| 606000100; also 600001090 | 17 of its 20 s went on 35 bursts, most of one or two jobs, of a step's 151. Each ended because a block waited for the disk, and each was charged like a burst of the mean length, a quarter of a step | After a burst that a save cut short, the next is charged only for the jobs that it ran. The encore takes 67 s of the 184 allowed |
| 906000013 | The processors took 5 of its 59 s. A disk took 54 s, nearly all for 1,000 writes of 512 bytes, each charged two whole accesses: 10 kB a second | In the seeds with such chunks, a write takes its share of the time for 4,096 bytes, which is the least real chunk. A step takes about 20 s |

With either change switched off, just its own seeds fail again. Charging *all* work by its size was passed over: every schedule would be quicker and milder, and
small hand-overs would be free, which on a busy machine they are not. The charge for a burst comes one burst late, since its time is drawn before it runs.

Blocks wait for the disks as often as before the bound was raised: in 62 of seeds 1 to 150, and in 43 of the 60 streamed schedules of the tests. Two campaigns of about 1,000 new seeds from all ranges
but the largest had no failure. Of the seeds that once failed, 1826 failed again, and [showed a bug of the engine](bugs.md).

**Not simulated:** etcd's own Raft (a store works while most of its members do), TLS and TCP, threads, memory
limits, a model that crashes, and nodes that share a machine. Tests on real processes have cases of each, but no random schedules, and they
once missed [a bug of shared machines](witnesses-and-machines.md).

## The campaign before 0.3.0

20,000 new schedules were asked for. On an overloaded machine **4,220 ran**, 550 of them with the audits on. They were the seeds from 940,001 of 20 families, with none of 1,000 nodes.
3,650 ran at a9034e0a, and six of those failed. The other 570 ran with the stricter checks and most of the last fixes, and none failed. No schedule showed a loss or a wrong bit.

| Seeds | The simulator said | Cause | Now |
| --- | --- | --- | --- |
| 10850940071 | A run's files cannot be read | The test's reader expected every manifest in one catalogue, which holds only 256 shards | It asks for the others, as real readers do |
| 127940073, and probably 100007940179 | The run did not finish | It rightly waited for a second disk. The end of the faults turned memory into a disk under a running node, which no coordinator notices | Such a node is restarted, if too few disks are left |
| 127940131, and probably 127940149 and 127940161 | A step is confirmed in memory | It had been allowed. That same change made the auditor forget it | The auditor remembers. Where all memory is allowed it now stays memory to the end, which is a harder test |

Only the first seed of each row was traced. All six pass now, but the last five have other schedules.
