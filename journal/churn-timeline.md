# One fault, second by second

**The problem.** After [points of recovery](recovery-points.md), 8 nodes of a million agents still missed all three aims under steady faults.
We expected the restore to be the largest part. **It is one of the smaller ones.** Most of the time went to rules that waited.

## The timeline

`cortex` at scale 8, from step 1,000; each lost machine is replaced at once. The Zen 5 was shared with other work. On the Zen 3, four such clusters filled 32 virtual cores.

| Seconds | Zen 5, 12 to 16 steps a second | Zen 3, 7.4 |
| --- | --- | --- |
| From a kill to the epoch that has the newcomer | 0.1 to 1.0 | 0.1 to 1.4 |
| The same, if it had led etcd, as far as the logs show | 2.3 | 2.1 |
| If it had coordinated | 5.7 to 6.1 | 6.2 to 9.0 |
| If it falls silent | 3.9 to 4.6 | 4.0 to 5.7 |
| Reading the region, half of it decompression | 0.4 to 0.7 | 0.8 to 1.8 |
| First sort, links, pairs and first step | 0.6 to 0.8 | 0.7 to 1.5 |
| A save holds the steps up | 0.35 in the median | not logged |
| From the first step to the first saved one | 3 to 4 | 5 to 6 |
| Steps computed again | 7 to 66 | up to 77 |

## What each change gains

| Change | By itself |
| --- | --- |
| A commit is sent again each second | The loss of etcd's leader costs 2.3 s, not 4.5 |
| The first save may come after one cost of work, not four | It was saved 6 s after the first kill, not 10 |
| Until a block has been sampled, a save is taken to be as large as the one that was restored | Nothing: there was no save in those 10 s. With the change above, 5 s. The forecast had been of an uncompressed state for 20 to 30 steps |
| The plans tell a new coordinator how far the last came; and time spent stepping counts towards the first rest | Each spares up to 6 s in its simulated case. Together: 2 rests in 14 rollbacks, where a quarter had one. Not timed apart |

The second and third are one run each, so only their direction is sure.

## Results

**All three aims are missed.** These are one run each of 148 to 164 s on the Zen 3. *Useful* is the time that a calm run beside it needed for the same steps.

| Useful share | Before, three shorter runs | Now | Aim |
| --- | --- | --- | --- |
| A kill every 30 s | 47 to 60% | 49% | 75% |
| A silent loss every 20 s | 6 to 21% | 32% | 50% |
| A kill every 10 s | 0 to 6% | 14% | 40% |

The versions did not take turns, and the first row shows no gain. In the last, 4 of 14 rollbacks lost the coordinator, twice its share.
Every `verify` passed. Only the first run came to step 1,500, where it had the calm run's digest. Each announced more steps than the calm run's 6.

**Why.** There a fault costs 2.8 s before the first step, or 7 if silent. At the best interval, saves of about 1 s and repeated steps then waste a quarter of the rest at 30 s, and half at 10 s.
That bounds the three at about 67, 42 and 35%, with no coordinator lost. The remainder is lost coordinators, replacements that are set aside, and slower steps while copies and etcd's members are replaced; we did not split it.
On the Zen 5, a silent loss every 20 s left 8.4 steps a second, and a kill every 10 s 5.2 and 5.8, but no calm run was timed beside them.
No schedule gets past that bound. Only [shared replay](recovery-points.md#replay-measured-and-not-built) would.

Four drains with 30 s of notice, one every 15 s, ended in 9.1, 9.2, 13.7 and 10.0 s on the Zen 5.

## Weighed, and left

| Idea | Why not |
| --- | --- |
| Trust the measured cost of a save, which is half of what the schedule assumes | Young's optimum is flat: by arithmetic it gains 0.3 to 1.4 points |
| End a rest when voters and copies are whole | Repairs begin only when the membership has settled, so it would still last 4 to 5 s |
| Depose a coordinator that refuses connections | One node's firewall could then depose a sound one |
| Never set a replacement aside | A container that restarts under new names would cost a rollback each time |

## The two failures of `verify`

Their reasons had not been kept, so we made both situations again. Neither lost anything.

- **Just after a kill** it says that a shard has 1 of 2 copies. That is true, and 3 s later it passes.
- **If a drained node is shut down while it runs,** it blamed that node's old copies. With all machines replaced, it called a sound step unreadable.
  It now asks where the copies are, if silence is all that it found, and reads them there. Damage is never read again, since a repair would hide it. The test is `test_so_does_verify`.
