# Where the time goes at the target's load

**The question,** written before the machines were asked for. No run has held over 800 million agents, and none has had the target's 20 million on each of more than 16 machines.
One machine cannot show how much the slowest of hundreds costs, nor what a save of that size does to their disks and links. So, with 0.3.0 on 240 machines of 8 cores, and `cortex` at scale 4,800:

1. How far is the run from the least time that these machines allow?
2. Is the rest work, a long tail, or waiting, and for what?
3. Does anything break above 2^32 agents?

At most 2,048 cores could be rented, so **this is an eighth of the target's machines, each with the target's agents.** Three machines tried the scripts first.

## The run

One run of 03559665 with a patch that traces it: seed 42, 1,000 steps, default settings, no fault. Each machine had 8 virtual cores of an AMD EPYC with AVX2 but no AVX-512, and 32 GiB, on hosts that they shared with each other and with other tenants.
[experiments/where_time_goes](experiments/where_time_goes) has the patch, the scripts, and each machine's work and agents in each step (`work.npz`), on which a balancer can be tried.

It ended with 4,796,284,529 agents and the digest `50880871`, at **7.9 billion saved updates a second.** Every step's ledger balanced. No reference and no second run checked that digest.

| | Seconds | How it was counted |
| --- | ---: | --- |
| **The run** | **316** | From the command to the last saved step; 2,495 billion updates |
| The machines alone | 138 | At the sum of their rates with scale 20, all at once, just before. Two thirds were stopped after 125 s, at step 713 or later, and their rate so far was used |
| **The limit** | **71** | 445 instructions an update, over the sum of the machines' measured rates for independent instructions (8.1 a ns for a thread, in the median) |
| The limit by memory | 58; 36 | 410 bytes an update, or the rule's own 253, over the sum of the measured bandwidths (78 GB/s in the median, 31 to 116) |

The instructions are callgrind's count with AVX2, and the bytes a simulated cache's, both from small runs. So the run takes **4.4 times the limit:** 1.9 for the step itself, and 2.3 for being a cluster.

| Phase; seconds from the command | Half had finished | 90% | The last | The long tail |
| --- | ---: | ---: | ---: | ---: |
| The first state | 1.7 | 1.9 | 2.5 | 0.6 |
| Step 250 | 29.0 | 29.4 | 30.1 | 0.7 |
| Step 500 | 91.1 | 92.6 | 95.2 | 2.7 |
| Step 750 | 198.0 | 203.8 | 205.5 | 1.7 |
| Step 990 | 290.6 | 292.0 | 296.5 | 4.5 |
| The last state is captured | 300.6 | 303.5 | 314.4 | **10.9** |
| Its second copies are made | 301.4 | 304.0 | 315.1 | 11.1 |
| The client is told | | | 316.4 | |

A typical step took 0.23 s, the slowest 1% over 1.7 s, and the longest 6.6 s. The three earlier saves were announced 14, 52 and 55 s after their first block, since their copies are spread out beside the steps.

| The mean machine, up to the 90% (303.5 s) | Seconds | Share |
| --- | ---: | ---: |
| Computing | 155.9 | 51% |
| Sending: coding halos and migrants | 5.6 | 2% |
| Compressing saves | 4.7 | 2% |
| Waiting with no job, for peers' frames | 94.0 | **31%** |
| for the coordinator's next plan, which follows the slowest machine | 20.2 | 7% |
| for a save's bytes to leave its buffer | 3.3 | 1% |
| Some threads idle while others have jobs | 14.6 | 5% |
| Starting, and finished | 5.2 | 2% |

The kernel's own counters agree: 50% user, 5.5% system and network, 2.4% taken by the host, 0.1% waiting for disks, 42% idle.
The median machine sent 4.9 GB, of which 0.9 were halos, and wrote 6.5 GB, which kept its disk busy for 7 s. Its memory peaked at 8.7 GiB. So neither links nor disks limit the steps.

## Why the last ones were last

**They were slower machines, which kept a full share.** Since neighbours keep step, the tail is not at the end of the run but in every step.

| Over windows of | 1 step | 5 | 20 | 100 |
| --- | ---: | ---: | ---: | ---: |
| The slowest machine's work in each adds up to, s | 301 | 281 | 271 | 248 |
| Its agents, over the mean | 1.02 | 1.01 | 1.02 | 1.02 |
| Its cost for an agent, over the mean | 1.78 | 1.71 | 1.60 | 1.61 |
| How many machines were ever the slowest | 125 | 47 | 24 | 8 |

- **Slowness lasts, and the balancer is late.** One machine's cost was 1.4 to 1.8 times the mean from step 300 to 550, while it held 1.0 to 1.1 shares. Another's was 1.7 to 2.1 from step 550 to 750, with 1.0. They were relieved 200 to 450 steps late, and only to 0.75 and 0.78.
  A machine's cost goes with the time that its host took from it (a correlation of 0.69).
- **Few machines matter.** Over windows of 100 steps the slowest adds up to 248 s, the sixth slowest to 203, the 90th percentile to 180, and the mean to 156.
- **Moves stall everyone.** Eight moves sent 143 GB. Their steps and the next five took 49 s, against 13 at the pace before. The largest moved 68 GB in six steps, and cost 14 s. This overlaps the figures above.
- **The last save has the only tail at the end.** The last machine waited 13 s for its save's bytes to leave, and the mean one 4, since a save that is waited for goes straight to both its replicas, through a buffer of 36 MiB. The median machine then sent its 1.35 GB at 166 MB/s (115 to 247 from the 10th to the 90th percentile), with its disk busy for a quarter of the time. So the links, or the window of an upload, set that pace; the links' own rate was not measured.
- **The first 100 steps** took 84 ms each, for 14 ms of the mean machine's work and about 45 of the slowest's. The rest was not traced.

## What follows

| Cure | At most |
| --- | ---: |
| Take work from the few slow machines within some tens of steps, by local moves that stall nobody | 90 s, and the moves' 35 s as far as they do not overlap |
| A cheaper step | 85 s of the mean machine's 156, and as much again in proportion of the waiting |
| Hide the last save | 20 s |

**The wrong guesses.** We expected about 160 s. Sixteen machines of 8 cores had kept 73% of their lone rate, and 240 keep 44%. We also expected each machine alone to take 80 s, as the first three did. But those had newer processors, with AVX-512, and the 240 took 136 s in the median.
And we had taken slow machines for noise that changes by the second, as it does on machines of one core. On these it lasts for minutes, so it can be followed.
