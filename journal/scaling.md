# What limited each size

**The problem.** The design was meant to keep 85 to 90% of the machines' lone rates. It keeps 72% on 8 machines and 49%
on 216, and a later commit 39% on 214. The figures, the machines and the checks are in [earlier-clusters.md](earlier-clusters.md). Every figure here is from
one run on rented one-core virtual machines, unless it is called computed.

| Machines | What limited it | Seen in | What was done |
| --- | --- | --- | --- |
| 8 | Bytes cost the core that steps | A step took 478 ms during a save, and 160 otherwise | TLS records batched; saves paced |
| 27 | Waiting | 22% of a step, on even `spheres` | Nothing yet: we took it for short-lived noise |
| 64 | Machines that are always slower | Imbalance 1.35, yet one move in 400 steps | The balancer's estimate of noise was mended |
| 216 | Machines that are slower for a while | Imbalance 1.54; waiting 42% | Not cured |
| 215, small regions | A fixed cost in each step | 4.8 ms of compute in a step of 18.7 | Nothing |

The next size, 1,000 machines, was not run. We asked for them twice, and then for 512; each request failed after 15 to 20 minutes.

What we had feared did not limit it. On 216 machines start-up took 4.4 s, the coordinator's loop at most 5.5% of a core,
and etcd 2.3%. The codec stayed under 2.1% of a step.

## The wrong guess: that a step's slack absorbs the jitter

There is no barrier. A node steps its border first, sends it, and then steps its interior, so a neighbour can be late
by most of a step before anyone waits. We expected that to hide the machines' jitter, which had been measured as a p99
of 1.2 to 1.5 times the median.

It would, if slow steps came singly. They do not. These are the three slowest of the 64 machines, with equal regions, in ms a step
at every third sample of [speeds-64.csv](../bench/results/speeds-64.csv), so about 6 s apart:

    223 209 203 211 208 177 225 250 225 151
    126 130 133 200 144 144 207 184 175 178
    158 204 137 143 137 146 160 197 199 138

A machine is slow for tens of seconds, or hundreds of steps. The slack is used up in the first two of them. From then
on its neighbours go at its pace, and soon theirs do. A percentile says nothing about a time scale, and we should have
looked at a trace before relying on it.

Most machines are steady: the median one varied by 3%. Their means ran from 99 to 148 ms, with three at 160 to 203. The
imbalance was 1.67, and with the best fixed weight for each machine, known afterwards, it would have been 1.16
(computed). That is the floor for a balancer that moves once.

## What was tried

**Balancing, on and off**, on even `spheres`, where we had expected it to do nothing:

| Machines | Off: step, imbalance | On | Moves |
| --- | --- | --- | --- |
| 64, before the fix below | 228 ms, 1.68 | 201 ms, 1.35 | 1, of 4.2 GB, in 400 steps |
| 216, after it | 253 ms, 1.80 | 223 ms, 1.54 | 1, of 4.0 GB, in 300 steps |

The run without balancing on 216 also had a save and a lost machine, so its median step, 232 ms against 208, is the
fairer figure.

**Lasting differences were learnt as noise** ([balancing.md](balancing.md), lesson 5). On 8 machines of 8 cores, whose
speeds differ by 1.8 times for good, the balancer never moved, and a step took 289 ms. With the fix it moved once, and a
step then took 210 ms: 66% of the lone rates before, and 90% after. That later commit also had a faster search, and the
lone rates were not measured again. On 216 one-core machines the fix was not enough. The one move was planned to give
129 ms of compute at the slowest; steps fell to about 180 ms, and within 20 s were back above 210.

**TLS against the clear.** On 8 machines, stepping kept 75% of the lone rates with TLS and 72% without, so for
halos the difference is lost in the machines' drift. It showed in saves: 9.2 s against 6.7 s, and 7.0 s on 27 machines in
the clear. We batched the records ([transport.md](transport.md)). Between two machines a trip of 4 MB then took 42.5 ms
with TLS and 41.7 without. But a last save on 8 other machines still took 8.9 s, so a gain for saves was not shown.

**Pacing saves**, so that they would use the time in which nodes wait. That was a second wrong guess
([save-interval.md](save-interval.md)): p99 fell from 670 to 415 ms, but the cost did not fall. The machine that all wait
for has no idle time, and it saves too.

## Again on 214 machines, with a faster step

We expected c213c92 to do better: it has a faster search, steps ahead while it waits, and has a refitted balancer. It did worse,
on other machines and with another seed. There was no time to run both commits on the same machines, so **the commit and the
machines cannot be told apart**.

| `spheres`, 432 million agents | 7409caa on 216 | c213c92 on 214 |
| --- | ---: | ---: |
| A lone step, ms: 5%, median, 95% | 92, 108, 131 | 80, 96, 151 |
| Compute, codec and network in the cluster, ms | 129 | 147 |
| Imbalance with `--balance off`, and with it on | 1.80, 1.54 | 1.68, 1.70 |
| Moves in 300 steps | 1 | 0 |
| A step, ms | 223 | 252 |
| Share of the lone rates | 49% | 39% |

**The balancer never moved, and it should have.** The differences lasted: the machines' processor times in the two halves of the
run, 38 s each, correlate at 0.89, and a step took about 250 ms from start to end. We suspect its caution. Before it weighs a move, it
lowers each node's time by 3.3 standard errors at this size, and by more where the usual node is restless. While agents multiply it
uses less than a third of that, and a `tumour` run on the same machines did choose a move at step 26, from 311 ms to a
forecast 160. That run was then stopped, for lack of time. The cause is not confirmed and **not fixed**; the balancer logs only the moves
that it makes. The [toy cluster](nudges.md) has 3.3 moves in 400 steps on 216, so its traces, from 64 machines, miss something.

What they miss may be noise. With 12% added, lasting 15 steps, the toy's balancer also never moves in 300 steps on 216 nodes, before
and after it was fitted. A bound on that cautionmakes it move once: 248 ms a step become 239, and on 64
nodes 213 become 202 (six seeds). Quieter clusters and pure noise are unchanged. It is now applied.

**A machine was busy for 1.48 times its lone step**, where it had been 1.2. The hosts explain a part: three minutes after the run, the median
lone step was 107 ms. Of the 23 machines that took over 130 ms before, only 11 did afterwards, when 51 did in all. The rest is not explained.

What was not the limit: the coordinator's loop (3.6% of a core at the median) and etcd (3.0% at most). The host withheld 2% of the mean machine's time, and TCP
sent 0.025% of its segments again. No node was wrongly taken for lost.

**A trap in the measure.** A node now gets the memory for a save in the steps before it, and every run ends in a save. In a lone run of 100
steps that is 14.5 ms of a mean step of 111. Left in, it would have made the efficiency 45%.

Two of the 216 machines never got the program, and `--nodes 216` duly waited for them. That used up the time meant for a long run with saves,
the tumour, and the smaller sizes.

## Was it the commit or the machines?

We then ran both engines in turn on the same 64 machines ([the figures](earlier-clusters.md#06bede6-against-8aa5f68)).
The later one is not slower: 264 ms a step against 298. But it gains 12% in the cluster where it gains about a quarter alone, so its
efficiency is lower. Both were busy for 1.4 to 1.6 times their lone step, which points to the hosts, and not the commit, for that part.

**The bound on the balancer's doubt showed no gain there.** With it and without it (7b4f214) there was no move, and a step took
265 and 259 ms. The imbalance was 1.4, where the case that it was made for had 1.7, and we did not get 214 machines again.

**A lead that we did not follow.** With small regions, p99 of a step is 214 to 223 ms in both engines, against medians of 42 and 54. That is
about TCP's least time before it sends again, 200 ms. Such stalls may be most of the quarter by which the mean exceeds the median.

## Reasoned about, and not built

Nothing below was measured then. Since, one step ahead [has been built](waiting.md#stepping-ahead), and a
model has shown that the last would [gain little](nudges.md).

- **Stepping the interior several steps ahead.** A block that is k blocks from the border could be k steps ahead, and
  work on while a neighbour is late. But each step ahead leaves a smaller core to work on, so the work in hand is bounded:
  about 1.1 steps for a region of 120^3. A slow spell of hundreds of steps would not notice it.
- **Deep halos**, exchanged every k steps, with the margin computed on both sides. To step a ghost takes its private
  state, so all 256 bytes would travel where 7 do now, on a network where bytes are what is dear. And k steps of slack
  are still not hundreds.
- **Hand-overs in the background.** A move now stops the run for seconds, so the balancer is right not to chase a spell
  of half a minute. If agents were copied ahead while steps went on, or if neighbours shared a band that either could
  step, it could. Of the three, only this one fits the time scale, and it is what we would build next.
