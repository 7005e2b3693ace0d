# How often to save, and how fast

**The problem.** With no interval given, saves should cost at most 10% of the wall time, and come at least
every 120 s at 2 million agents a node.

**First version.** The interval was twenty times the last save's duration, between 10 s and 100 s after its
end, and a save went at 48 MB/s. On 8 real one-core machines a save took about 12 s,
every 115 s, which we first read as a cost of 10.4%. Some steps are made meanwhile, and the true cost was 7.2%. The 99th percentile of a step was 670 ms against a median of 154. The pace was more than those
machines can do at all, so it was no pace. Copying again after a loss took steps from 150 to 600 ms, and the
balancer moved boundaries on the strength of those times.

**Now.** Those nodes wait for each other for about a fifth of every step, and a slow save can use that time.
- A save is given 40% of the time until the next one, and goes at 10 MB/s at least. It is hurried as soon as
  the plans are held up by it: by the next save, the last step or a stop.
- So its duration no longer says what it costs. The cost is its duration less what the steps made meanwhile
  would have taken without it, and is never put below 10 ns a byte. The interval is twenty times that, from
  10 s to 118 s, start to start.
- Copying again goes at 10 MB/s while steps are being made.
- A survey that overlaps a save or a repair is not shown to the balancer, unless some node's state has also
  changed in size by 5%. Passing over all of them would have left a growing tumour unbalanced for 40% of the
  time.

The price is that a step is announced up to 47 s after it was reached, so a fault loses that much more work,
and the copy in memory lives longer.

**What it gave.** Two runs of 4,600 steps, each on 8 real machines, but not the same ones. The cost is the share of the
time that would be spared if all steps were like those between saves (`bench/scaling.py`).

| | Saves | One takes | A step between saves | During one | Cost | p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| First version | 6 | 14 s | 160 ms | 478 ms | 7.2% | 154, 670 ms |
| Paced | 6 | 48 s | 172 ms | 244 ms | 9.7% | 169, 415 ms |
| Its steps 0 to 1,000 | 1 | 49 s | 161 ms | 204 ms | 6.0% | |
| Its steps 3,000 to 4,600 | 2 | 46 s | 168 ms | 232 ms | 8.6% | |

Between those two stretches, 153 other machines were started on the same hosts. So pacing shortened the slowest steps,
and **did not make saving cheaper**. The guess that a slow save is partly free was wrong. Our explanation is that the
waiting is not shared out evenly: the slowest node has none, it sets everyone's pace, and it saves too. To reach 5% on these
machines, a save must send fewer bytes.

## The interval after faults

**The problem.** The main job on 64 machines took 138 s, and 275 s with three faults. Each stall was only 6 s, and the rest was steps made again, and saves. The
interval knew nothing of faults, and its clock began anew after each, so a second fault could go back to the same step as the first.

**Now.** With a save that costs *C* and a fault every *M*, the interval that wastes least is the root of 2*CM*, start to start (Young; Daly's first correction is the *C* that this includes).
- *M* is the stepping time in which the last four faults happened, over their number. It grows while nothing fails, so the interval finds its own way back. The
  times are in the record, since the coordinator is often what was lost. A mean over the whole run would not notice a cluster that begins to fail after a week.
- There is no assumed rate for a run that has met no fault. A month for each machine gives 285 s on 64 machines at *C* = 1 s, which is beyond the two minutes anyway.
  Such a run spends 4% on saves (25 *C*), where it spent 5%, to leave slack under that bar.
- The first save after a fault begins after 4 *C*, or 2 s. Saving at once would be useless, since the state is then the saved one.
- While faults set the interval, a save is given 1.5 *C* and not 40% of the interval. Pacing never made it cheaper (see above), and until it ends a fault loses it.
- *C* grows with the state between two saves, at 10 ns a byte. Scaling the measured cost in proportion would take a small save's fixed cost for a cost of its bytes.
- The two minutes now run from the *end* of one save to the end of the next. Before, the first step was saved after 118 + 47 s.

**Measured** with [three_faults.py](experiments/three_faults.py): `tumour` on 8 nodes of one machine, of which one is killed at each of steps 400, 650 and 850 of 1,000. Old and new
alternately, with the same digest in all. Other work had the machine at a load of 70 to 130 on 32 cores, so **the wall times say nothing**, and the steps only a little.

| | Steps made again at each fault | In all | Saves | Wall time |
| --- | --- | --- | --- | --- |
| 02fc94b | 60, 160, 84 | 304 | 8 | 176 s |
| Now | 66, 64, 63 | 193 | 16 | 201 s |
| 02fc94b | 79, 130, 64 | 273 | 9 | 192 s |
| Now | 152, 50, 43 | 245 | 14 | 125 s |
| 02fc94b | 165, 214, 110 | 489 | 5 | 112 s |
| Now | 132, 13, 22 | 167 | 16 | 172 s |
| 02fc94b, an earlier run | 38, 52, 36 | 126 | 13 | 260 s |
| Now, an earlier run, still with paced saves | 195, 98, 45 | 338 | 15 | 166 s |

In the three pairs, the second and third faults cost 35 to 127 steps, where they had cost 194 to 324, for about twice as many saves. The two runs outside the pairs go the other way. The first fault is
no cheaper, and may be dearer, since nothing has warned of it. Whether the whole is quicker on real machines has not been measured.
