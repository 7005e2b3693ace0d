# A restore that never ended on slow processors

**The problem.** Two encores of the simulation must finish while a node keeps failing. At first they slowed the processors; five of 300
schedules failed, and the test was changed to delay frames. [A review](fault-test-review.md) put it back and found a restore that never ended.

## The test's first form

It had never been committed, and only its five seeds were on record: 58, 89, 113, 250 and 263. So I tried forms on the commit that eased it, ceef80a.

| Each task takes | Of the five, fail | Of 300, fail |
| --- | --- | --- |
| 100 times as long | 4 | not run (41 on 1c83617) |
| **Up to 1 s** | 3 | **5** |
| 0.5 to 1 s | 5 | 11 |
| Up to 1.5 s | 5 | 12 |
| Up to 2 s | 5 | 18 |

None gives just those five, probably because the engine changed before that commit. I took the one with five failures, and the same second as the frames' delay that
replaced it. The limits are unchanged. On 1c83617 it fails seeds 55, 89, 111 and 190.

## Two causes

**A holder looked silent.** It said "working" only when its disk ended an operation. The disk was quick, and the reads then queued for the thread that
checks them. After twice 8 s the reader gave up, and the next epoch asked for everything again, behind the old queue. Now a timer says "working" while
any read waits for that thread. A timer would be wrong for a disk, which may hang, but that thread runs only our own short tasks.

That alone moves the loop from 8 s to the 64 s after which even a working holder is passed over. Passing over is right while another copy may be quicker. So only a
holder's last chance has no limit, for as long as it says that it is working on that very request.

**Each parcel was handed to another thread three times**: to be checked, unpacked and loaded. The simulated processor makes every task wait, however small, as an
overloaded machine does. So a restore of 449 agents took 20 to 50 s, and a failing node forces three or four restores. Now a task joins the one before it,
if that has not begun and they have under 256 KiB together (`platform/task_joiner.hpp`). Nothing is held back, and a parcel of the usual size still goes alone. I have not measured a gain
on real machines, and expect none for large runs.

| Failures in seeds 1 to 300 | Up to 1 s | 1.5 s | 2 s |
| --- | --- | --- | --- |
| 1c83617 | 4 | | 24 |
| Holders show progress | 9 | 15 | |
| Small tasks go together as well | **0** | 1 | 2 |

The second row is no step back: any change moves every schedule. I had expected it to be the whole cure, but in the eight failures that I read no restore failed. They were only too slow.
The one that is left at 1.5 s, seed 89, saves steadily. It runs out of time because the failing node is taken back three times, at two restores each.

A later campaign found a third cause, in 1 of 3,000 schedules (seed 2200614). To let the failing node join, the run stored its state without announcing it. When the node failed again,
the recovery gave that state up, and repeated 55 s of work, twice. After a lost node the run now goes on from that state. Clients are still told the last saved step, the only one that they know.

**Tests.** `SlowHolder`, and the simulation's two encores.
