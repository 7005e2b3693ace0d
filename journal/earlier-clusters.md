# Earlier engines on real machines

[docs/scaling.md](../docs/scaling.md) has the present figures. These are as they stood before the stepper with stable slots. The [latest](#the-latest-runs) are of 515ecaa and commits shortly before it.
All the others are of 06bede6 or earlier, whose stepper and balancer were replaced in 31c8c27.
What they say of hand-overs, of stepping ahead and of moves that stop the run is about that older code.

## The latest runs

Wall seconds beside 02fc94b, which has the engine of 06bede6. In each row the two ran in turn on the same busy machines: 64 of one core, unless it says otherwise.
515ecaa, da5a4c3 and f2b8866 are drafts of 3a68d03, and are not in the history. None has had three pairs on 64. [main-job.csv](../bench/results/main-job.csv) has every run, with those of earlier drafts, which gained less.

| Model | Commit | It took | 02fc94b took | |
| --- | --- | ---: | ---: | --- |
| `cortex` to 102 million agents, the main job | 515ecaa | 169 | 232 | 1.37 times as fast |
| | da5a4c3 | 160, 169 | 247 | 1.55, 1.46 |
| | f2b8866 | 187 | 239 | 1.28 |
| The same on 8 machines of 8 cores | da5a4c3 | 137, 132, 123 | 185, over 225, 227 | |
| `cortex` at scale 12.8 | f2b8866 | 38 | 64 | 1.70 |
| `spheres` | f2b8866 | 142 | 120 | **slower** |
| `tumour` | f2b8866 | 272 | 247 | **slower** |
| `jumpers` | f2b8866 | over 110, for 86 steps of 100 | 116, for all | **slower** |

With three faults the main job took 321 s against 169, and had the same digest. The first form of the present stepper was
[6 to 12% slower](slack.md) than 02fc94b with `spheres` on 27 machines, and 1c83617 did not finish the main job on busy ones.
02fc94b's digests of `cortex` are [wrong](skipped-rounding.md), so the two engines' answers could be compared only for `spheres` and `tumour`.

## The earlier engine

halo has stepped 432 million agents on 216 machines at 1.9 billion agent-updates a second, with the same bits
whether or not a machine was destroyed on the way. **It misses its aims for efficiency by a wide margin**: 54% on
64 machines where 90% was wanted, and 49% on 216 where 85% was. The halo exchange is not the main cause: it takes
7 to 10% of a step at every size. The cause is that all wait for the machine that is slowest at that moment.
**A later, faster commit did worse**: 39% on 214 machines that were more unequal, where its balancer
[never moved](scaling.md#again-on-214-machines-with-a-faster-step).
[On the same 64 machines](#06bede6-against-8aa5f68), 06bede6 steps 12% faster than 8aa5f68,
and its efficiency is lower: 44% against 50%.

**216 was the largest real cluster of that engine.** A run of two billion agents on 1,000 machines was planned, but
the machines could not be had: two requests for 1,000 and one for 512 failed. Clusters of 1,000 and 2,000 nodes have run only in [the simulator](simulation.md),
which tests the protocol and says nothing of speed.

![The rate, the time of a step, and its parts, against the number of machines](../docs/images/scaling.png)

The raw figures are in [bench/results](../bench/results). `bench/scaling.py` works out the efficiencies, the parts
of a step, the cost of saves and the cost model from them, and draws the plot. **Each figure is from one run.**
[The journal](scaling.md) tells what was tried, and [earlier-performance.md](earlier-performance.md) is about one machine.

## The machines

They are rented one-core virtual machines of 4 GiB. Each core is a hyperthread of an EPYC on a shared host, and some
of our runs shared those hosts with each other. Packets are 60,000 bytes unless said otherwise. They pass through a
tunnel on the core that also steps, which moves 45 to 80 MB/s each way.

A machine's **lone rate** is that of one region of `spheres` (2 million agents, 100 steps, unsaved), measured on
all machines at once, some minutes before the run. The machines differ, and they also change from minute to minute.

| A lone step, ms | Fastest | 5% | Median | 95% | Slowest |
| --- | ---: | ---: | ---: | ---: | ---: |
| 8 machines | 91 | | 105 | | 116 |
| 8, for the run with 1,500-byte packets | 89 | | 95 | | 99 |
| 27 | 105 | 107 | 115 | 125 | 136 |
| 64 | 87 | 93 | 108 | 144 | 202 |
| 216 (215 of them) | 86 | 92 | 108 | 131 | 171 |
| 214 (213 of them) | 72 | 80 | 96 | 151 | 170 |
| The same 213, three minutes after the run, over 120 steps | 73 | 86 | 107 | 163 | 194 |

The runs on up to 64 machines used commits from shortly before `v0.1.0`, and those on 216 used 7409caa, which has
a better balancer. The one with 1,500-byte packets used 8739703, which is later still. Those on 214 used c213c92, with the faster search,
stepping ahead and cheaper saves. 06bede6 ran only on 64 and on 8. Each was set against lone rates of the same commit, unless said otherwise.

## Larger runs: 2 million agents a machine

**Efficiency** is the cluster's rate over the sum of the same machines' lone rates. Beside it are millions of
agent-updates a second for each core. *With saves* is from the first step to the last save, and *with start-up* from
`halo submit`. The short runs end in a save for which nothing steps, so there it weighs more than in a long run.

| Machines | Steps, saves | Alone | Stepping only | With saves | With start-up | Aim for stepping |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| 8, TLS | 200, 1 | 18.2 | 75% (13.6) | 57% (10.3) | 55% (9.9) | |
| 8, TLS | 4,600, 7 | 18.2 | | 63% (11.5) | 63% (11.5) | |
| 8 | 300, 1 | 19.3 | 72% (14.0) | 62% (12.0) | 61% (11.7) | |
| 8, TLS, 1,500-byte packets | 400, 1 | 21.4 | **76%** (16.1) | 63% (13.5) | 61% (13.0) | 80%: missed |
| 27 | 400, 1 | 17.4 | 65% (11.3) | 59% (10.3) | 58% (10.0) | |
| 64 | 400, 1 | 18.5 | **54%** (9.9) | 48% (9.0) | 47% (8.8) | 90%: missed |
| 64, `--balance off` | 400, 1 | 18.5 | 47% (8.8) | 43% (8.0) | 42% (7.8) | |
| 216 | 300, 1 | 18.4 | **49%** (9.0) | 41% (7.5) | 39% (7.1) | 85%: missed |
| 214, the later commit | 300, 1 | 20.4 | **39%** (8.0) | 34% (6.8) | 32% (6.5) | 85%: missed |

Halos and saves were in the clear (`--plain-bulk`) except where TLS is named. On 216 machines the first state was
ready 4.4 s after `submit`. Seen from outside the machines, their median load was 65% at the end of that run and the
start of the next; halo's own figures say that they were busy for 58% of a step.
On 214 those three figures were 5.4 s, 69% in the middle of the run, and 58%. Against the lone rates taken after that run,
its stepping kept 44%. The later commit gets the memory for a save during the steps before it. That time is left out of the lone
rates, and is 5.5 ms of the cluster's step, which the next table counts as waiting.

### Where a step goes

Milliseconds, as means over machines and steps. *Codec* is finding the border, encoding and decoding. *Network* is
the time for which something else had the core (`interrupted`), which is mostly the tunnel; it is 4 to 7 ms even in a
lone run. It has been taken out of *compute*. *Waiting* includes hand-overs. *Imbalance* is the slowest machine's
compute time over the mean, in the median window of 20 steps.

| Run | Compute | Codec | Network | Waiting | Step | Imbalance | Bytes a ghost |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 8, TLS | 113.9 | 2.8 | 11.9 | 18.6 | 147.2 | 1.11 | 7.0 |
| 8 | 106.4 | 2.9 | 9.8 | 24.1 | 143.1 | 1.16 | 7.0 |
| 8, TLS, 1,500-byte packets | 96.1 | 2.7 | 9.6 | 15.5 | 123.9 | 1.09 | 7.0 |
| 27 | 125.6 | 3.0 | 10.0 | 38.3 | 177.0 | 1.16 | 7.0 |
| 64 | 117.0 | 3.1 | 10.6 | 70.5 | 201.2 | 1.35 | 7.0 |
| 64, `--balance off` | 114.0 | 3.1 | 11.5 | 99.0 | 227.6 | 1.68 | 7.0 |
| 216 | 109.4 | 3.7 | 15.9 | 93.7 | 222.6 | 1.54 | 7.1 |
| 214, the later commit | 122.2 | 4.0 | 20.5 | 105.1 | 251.8 | 1.70 | 7.0 |
| 8, wide ghosts, TLS | 172.5 | 9.3 | 22.6 | 43.1 | 247.5 | 1.19 | 13.6 |
| 27, wide ghosts | 189.3 | 10.4 | 19.2 | 75.3 | 294.1 | 1.34 | 13.5 |
| 64, `jumpers` | 128.1 | 5.3 | 12.5 | 165.8 | 311.7 | 1.93 | 30.4 |
| 64, `jumpers`, `jump=0` | 144.4 | 8.5 | 21.6 | 338.2 | 512.8 | 2.05 | 55.2 |

**Why the aims are missed.** A machine is busy for 1.15 to 1.21 times its lone step, so even with no waiting
efficiency would be only 83 to 87%. The rest is waiting, which grows with the number of machines, since the slowest
of many is slower. The balancer removes differences that last. It cannot follow a machine that goes from 170 ms a step
to 250 and on to 150 within half a minute, because a move on this network then stopped the run for seconds.
On 214, a machine was busy for 1.48 times its lone step, and the balancer left even lasting differences alone.

**An ordinary network's 1,500-byte packets** made no difference that we could see: 76%, against 75% with large ones. But
that run was on other machines, faster and more alike, with a later commit.

**Wide ghosts** are `spheres` with all 256 bytes visible. Only what changed is sent, so a ghost costs 13.6 bytes.
Codec and network are 13% of a step on 8 machines and 10% on 27, against an aim of 25%. With all the waiting counted
as exchange they are 30% and 36%. Compute is half as much again; the lone rate of this model was not measured.

**Jumpers** ran 60 steps with 128 million agents, too few for the balancer to settle. With jumps of any length, a
step takes 1.6 times as long as with jumps of at most 40. Every step is then [a barrier](arrivals.md),
and nothing overlaps; that run also had one hand-over.

## Shorter runs: 16 million agents in all

| Machines | Steps | Mean step, ms | Speed-up | Median step, ms | Million updates a core-second | Waiting |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 8 | 300 | 143.1 | 1 | 138.1 | 14.0 | 17% |
| 64 | 2,400 | 35.3 | **4.1** | 27.1 | 7.1 | 47% |
| 215 | 2,400 | 18.7 | 7.7 | 14.4 | 4.0 | 64% |

The aim of 5.6 times on 64 is missed. The other, that more machines be faster still, is met.

## 06bede6 against 8aa5f68

Both ran in turn on the same 64 machines, whose hosts were busier than in any run above. 8aa5f68 has the earlier step, and
06bede6 the faster one. Each machine's lone step is the mean of two, taken in turn just before. Runs with the same seed
gave the same digest.

| | 8aa5f68 | 06bede6 |
| --- | ---: | ---: |
| A lone step on the median machine, ms | 152 | 118 |
| 2 million agents a machine, 300 steps: a step, ms, with two seeds | 299, 298 | 265, 263 |
| Of which waiting | 82, 77 | 78, 75 |
| Efficiency of stepping (aim: 90%) | 50%, 51% | **44%, 44%** |
| The last save, s | 18.5, 16.5 | 12.8, 12.4 |
| 16 million agents on 64, 1,000 steps: mean, median and p99 of a step, ms | 71, 54, 223 | 56, 42, 214 |
| 16 million agents on 8 of them, 250 steps: mean and median | | 173, 151 |
| Efficiency of those 8 | | 66% |
| 64 against 8 (aim: 5.6) | | **3.1** |

The kernel got faster, and the network and the waiting did not, so efficiency fell. No run of 2 million a machine made a move, at an
imbalance of 1.3 to 1.4. The second seed's run of 06bede6 was followed by `halo watch` after its client had been cut off.

## Machines of 8 cores

Eight of them, with TLS. Alone, each took 151 to 278 ms for a step of 19.9 million agents, which is 13.1 million
updates a core-second.

| Agents a machine | Run | Step, ms | Stepping only | With a save | With start-up |
| --- | --- | ---: | ---: | ---: | ---: |
| 19.9 million | Before the balancer's fix: no move in 282 steps | 289 | 66% (8.6) | | |
| 19.9 million | 7409caa, all 1,653 steps | 225 | **84%** (11.0) | | |
| 19.9 million | The same, from step 100, after its one move | 210 | 90% (11.8) | | |
| 6.1 million | Before the fix, 1,500 steps | 91 | 64% (8.4) | 58% (7.6) | 57% (7.4) |

The aim of 85% is just missed over the whole run, whose move stopped it for 18 s, and met after that. All rows
are set against the lone rates of 19.9 million agents on the earlier commit. The larger runs were ended by hand, since
their disks hold no save of that size, so **their answers were not checked**.

## Uneven models

| Run | Agents at the end | Steps | Wall | Imbalance: median, worst | New layouts, GB moved | Waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The main job, `cortex`, on 64, one destroyed | 102 million | 1,000 | 226 s | 1.40, 2.84 | 7, 10.4 | 34% |
| `tumour` on 27: one at half speed, one added, one drained | 72 million | 2,000 | 608 s | 1.21, 1.99 | 17, 16.4 | 29% |
| `tumour` on 215, one region tenfold in 400 steps | 450 million | 400 | 112 s | 1.39, 2.23 | 8, 10.1 | 42% |

`cortex` made 235 million saved updates a second, or 3.7 million a core, with start-up, five saves and the recovery
counted. In both tumours the growing region ends with 20 million agents, more than its first machine could hold.

## Saving

Two runs of 4,600 steps on 8 machines, with TLS and the default interval, which was 115 to 119 s. Each machine saves
536 MB twice: to its own disk and to another's. The cost is the share of the time that would be spared if all steps
were like those between saves.

| Saves | One takes | A step between saves | During one | Cost | Step: p50, p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Six, as fast as possible (an early commit) | 14 s | 160 ms | 478 ms | 7.2% | 154, 670 ms |
| Six, paced as now (e77b436) | 48 s | 172 ms | 244 ms | 9.7% | 169, 415 ms |

The second run was on other machines, and 153 more were started on the same hosts between steps 1,000 and 3,000.
Before that its cost was 6.0% (one save), and after it 8.6% (two). So the aim of 10% is met, and those of 5% and of a
p99 within twice the median are missed. A last save, with no steps beside it, took 6.7 s on 8 machines, 8.5 s on 64
and 12.9 s on 216, where it was 116 GB a copy. Peak memory with a save was 595 bytes an agent on 8 machines.

## Faults

The time is from the fault until a client saw the state restored. The first new step came within 2 s of that. The steps
since the last save are then made again.

| Machines | Fault | Seconds | Back to step |
| ---: | --- | ---: | --- |
| 8 | Power lost on one | 6.2 | 200, from 341 |
| 8 | One paused for 30 s | 7.9 | 400, from 489 |
| 8 | Two cut off for 40 s, with both copies of a shard | 35.9 | 0, from 611; then 400 when they returned |
| 8 | One destroyed, while step 600 was being saved | 7.0 | 400, from 615 |
| 8 | Power lost on all, within a second of step 600's announcement | at most 8 | 600, from 625 |
| 64 | One destroyed, in `cortex` | 4.8 | 255, from 470 |
| 216 | One destroyed | 15.3 | 10, from 63 |
| 214, the later commit | One destroyed | 18.0 | 10, from 55 |

The faults on 8 machines were all in one run of 16 million agents. In the third, the run waited 30 s for the absent
copies, as [it is meant to](../docs/faults.md), before it began to recompute. Many more faults, on smaller runs, are in
[the independent check](independent-check.md).

## What the coordinator costs

On 216 machines, the coordinator's loop thread used 1.5 to 5.5% of a core, its own halos included, and no member of
etcd more than 2.3%. The median node had 57 files and sockets open, and the coordinator about 270.
On 214, in samples of 10 s, that thread used 3.6% of a core at the median and 11.3% at most, and etcd at most 3.0%. The
coordinator and two of the keepers each had 240 to 293 files and sockets open, or about one for every node.

## Which check each figure had

Every run checks its ledger in every step. Beyond that:

| Figures | Check |
| --- | --- |
| `spheres` on 8, 27 and 64; wide ghosts on 8 | A short run on the same machines had **the whole reference's digest**: at step 20, 10, 3 and 10. The timed runs had the ledger, and on 64 the same digest with and without balancing |
| `spheres` on 216, and on 214 | The same digest at step 300 from a second run with no balancing and a destroyed machine. In that run, 4 [windows](../docs/sampling.md) of steps 0 to 10, on corners of 8 regions, equal the reference |
| 16 million agents on 64 and 215; the faults on 8 | All three have the same digest at step 2,400 |
| 1,500-byte packets | The same digest as step 400 of the run with faults |
| `cortex` on 64 | 1 window of steps 990 to 1,000 equals the reference. Both ran a plug-in in which g++ [skipped a rounding](skipped-rounding.md), so its digest is withdrawn |
| `tumour` on 27 | 2 windows of steps 1,990 to 2,000 equal the reference |
| Saving; wide ghosts on 27; `jumpers`; `tumour` on 215; 6.1 million agents on 8 cores | The ledger only |
| 19.9 million agents on 8 cores | None, as no step was saved |

## The commands

[Make a cluster](../docs/cluster.md) and set `HALO_CLUSTER`. First, on every machine at once, and then on a client:

    halo run spheres --seed N --steps 100 --set side=120 --save-every 0 --dir lone --json
    halo submit spheres --seed N --steps 400 --set side=480 --nodes 64 --save-every 0 --watch --json

Runs whose digests are compared share a seed. The figures are in the [last event](../docs/commands.md#events). `side` is 120 times the cube root of the number of machines,
and 240 for the runs of 16 million. The other runs put one of these in place of the model and its settings:

    wide_spheres --set side=240
    jumpers --set side=480 --set jump=0
    tumour --set side=360
    tumour --set side=720 --set tumour_side=120 --set grow_steps=400
    cortex --set scale=102 --keep 990

`halo verify cluster.toml --sample` checks windows, and `halo reference` gives the whole digest.

## A cost model

    step = (lone time + 212 ns x ghosts) x (1 + 0.090 ln machines) + 8.8 ms

The first factor is a machine's own work: its agents at the lone rate, and its ghosts, counted from the region's
shape. The second is how much slower the slowest is. The last term is what does not shrink with the region. The three
constants were fitted to the first seven rows, so only the others test it.

| Run | Measured, ms | Model, ms | Error |
| --- | ---: | ---: | ---: |
| 8, TLS | 147.2 | 165.2 | +12% |
| 8 | 143.1 | 157.3 | +10% |
| 27 | 177.0 | 185.7 | +5% |
| 64 | 201.2 | 187.0 | -7% |
| 216 | 222.6 | 201.8 | -9% |
| 16 million agents on 64 | 35.3 | 34.9 | -1% |
| 16 million agents on 215 | 18.7 | 18.4 | -1% |
| *Not fitted:* 8 machines of 8 cores, the ghosts' cost shared among the cores | 225 | 250 | +11% |
| *Not fitted:* 8 with 1,500-byte packets | 123.9 | 145.5 | +17% |
| *Not fitted:* 214, the later commit | 251.8 | 188.2 | -25% |

The error has a trend: waiting grew faster than the logarithm. So the model is likely to be hopeful for larger
clusters. It also knows only the machines' mean rate, and not how unequal they are, and it missed the run on 214 by a quarter.

## A projection: 40 billion agents, 20,000 steps, 2,000 servers

**Nothing in this section was measured.** It is computed from the earlier engine's figures, for `spheres`, with 20 million agents on each server, and with
servers like the 8-core machines above, as unequal and on as slow a network.

| | Projection | From |
| --- | --- | --- |
| A step | 350 ms | The cost model. If servers kept their speeds, it would be nearer the 210 ms measured on 8. If the model is as wrong as on 214, it would be 470 ms |
| Stepping | 2.0 hours, at 114 billion updates a second | 20,000 such steps; 1.2 hours at 210 ms |
| With saves | 2.2 to 2.8 hours | Saves cost 10%, as measured; or each stops the run for all of its 36 s in every 118 s |
| Start-up | Under a minute | 18 s measured for 20 million agents a machine |
| Memory | 12 GB a server during a save, 24 TB in all | 595 bytes an agent. A node wants [2.5 times its state](../docs/cluster.md): 16 GB or more |
| Halos | 3.3 MB a step each way, or 9 MB/s a server | 468,000 ghosts of 7 bytes |
| A save | 5.4 GB a server, 10.7 TB a copy; 36 s | 268 bytes an agent, at the 147 MB/s measured on 8 cores |
| Network for saves | 45 MB/s a server on average, 91 GB/s in all | One copy leaves each server every 118 s |
| Disk | 21 GB a server, 43 TB in all; 90 MB/s written | Two copies of the last save and of the one being made |
| Failures | 0.6 in a run, each costing up to 4 minutes | *Assumed:* one for each server in a year, and a minute to recover. Up to two minutes of steps are made again |

Saves, and not halos, are what such a cluster's network and disks must be sized for. `cortex` took 2.2 times as long
as `spheres` to compute an update on 64 machines, and its regions are less even. What could break the projection:
it reaches nine times beyond the largest real cluster; a fault anywhere rolls back all servers; and with two copies, two servers lost
before copying has caught up can cost a saved step.
