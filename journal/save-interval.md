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
