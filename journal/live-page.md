# The live page, and planning a run

*The figures were recorded in 6845b89 and 8d1530f, and none is of later code.*

## The problem

A run takes hours, and people want to look at it. Looking may not slow it by more than 3% (at first the aim was 1%). A node that is late
holds up its neighbours, so the cost that counts is the worst node's, and a node may have a single core.

## Who serves it

| Option | Why not, or why |
| --- | --- |
| Every node, with `/metrics` on each | The usual way, and it would show a node that is cut off. But it is one more open port on a thousand machines, with an HTTP parser in the process that holds the state |
| The coordinator | It has all the figures, but the role moves, so the address would; and it steps too |
| **A client, `halo serve`** | Chosen. It needs no new message, works on a finished folder or an archive as well, and its crash harms nothing |

Only the third was built. It keeps one watch open, and asks for the status every two seconds. Browsers and
Prometheus read its copy, so their number does not matter to the cluster. The price: a node that has lost touch
with the coordinator has no metrics, and shows only as a fall in `halo_nodes`.

## Which agents to draw

A checksum covers a whole parcel, which is one block, so a block is the least that a holder can read.

| Option | Result |
| --- | --- |
| **Some evenly spaced blocks** | The first design. It read 64 MiB, for 0.16 to 0.19 processor seconds ([script](experiments/live_page_cost.py)). We knew that it would give patches, and guessed that this would matter only for billions of agents. But an ordinary `cortex`, of which it read 46%, was an orange cloud with false holes. It also depended on the blocks' shape and order |
| Each node keeps a sample as it saves | Not built. It is the cheapest to read. But every save of every run would pay, looked at or not, and the format would depend on what the page draws |
| The client reads all, and thins it | What happens with a folder. On a cluster every byte would pass through one machine. It cost the nodes 2.62 s for 1.05 GB |
| **The holders read all, and thin it** | Chosen. Each node's work is bounded by its own part of the save, and what is sent grows only with the logarithm of the state |

With `spheres` on eight nodes, on loopback:

| Agents | Save | Sent to `halo serve` | The nodes' processor time | Wall time | Peak memory of `halo serve` |
| --- | --- | --- | --- | --- | --- |
| 1.2 million | 329 MB | 129 MB | 0.85 s | 0.92 s | 141 MiB |
| 9.8 million | 2,634 MB | 304 MB | 4.7 s | 2.3 s | 198 MiB |

So on loopback, thinning saves the nodes little: 1.8 ns a byte against 2.5. We had guessed at 0.4. Its gain is in the bytes sent.

**No counts are needed beforehand.** An agent's *rank* is a hash of its id. For each kind, in the whole and in each of three slabs,
the client keeps the 100,000 of lowest rank, and each request tells the holder the highest rank that can still get in. A fixed share
would send less, but the manifest has no counts by kind or place, and a share that suits the segments leaves few cell bodies.
The result is a function of the state alone, so a test can demand the same picture from any nodes, and after a failure.

**One reading serves every view.** A reading for each choice of cut or kind would allow a cut anywhere. But each click would
then wait for the pace, for a minute or more. So the cuts are fixed at the middle.

**Whole neurons.** In a tenth of the segments, nine of ten lack their parent, and no line can be drawn. So a segment is ranked by the
id in its `neuron` field, as a Golgi stain takes a few cells whole. The low 20 bits are its own, so that one giant tree cannot defeat the bound.

**All holders at once.** A restore keeps 23 MB of entries under way, which would occupy only a few of 1,000 holders. That window
now grows by the factor by which replies have shrunk. A test with 96 simulated holders checks it. No real cluster of that size was tried.

## What it costs

A reading cannot delay the run by more than it lasts, so a pause 50 times as long bounds the mean cost at 2%, with no
guess about disks or networks. The first reading comes before its pause, so a short run can pay a little more.

[experiments/live_page_running.py](experiments/live_page_running.py) runs the main job on eight nodes, with Chromium on the page and
without, by turns. The machine had a load of 66 to 130 on 32 cores, so wall time cannot show 3%, and **processor time stands in for it**.
The threads that do not compute serve the readings. They are counted apart, since they varied by only 2.4 s without a page.

| Pair | Wall s, open / none | All the nodes' processor s | Change | Threads that do not compute, added | `halo serve` | Chromium | The last three, of the job |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 92.1 / 94.5 | 579.5 / 583.0 | -0.6% | 4.2 s, 0.7% | 1.8 s | 4.6 s | 1.8% |
| 2 | 112.0 / 96.9 | 592.7 / 579.4 | +2.3% | 8.8 s, 1.5% | 2.9 s | 5.7 s | 3.0% |
| 3 | 101.5 / 99.5 | 587.2 / 582.9 | +0.7% | 5.3 s, 0.9% | 1.8 s | 5.0 s | 2.1% |
| 4 | 97.0 / 93.7 | 583.7 / 581.0 | +0.5% | 4.5 s, 0.8% | 1.7 s | 3.5 s | 1.7% |
| 5 | 102.2 / 101.0 | 586.8 / 583.4 | +0.6% | 4.1 s, 0.7% | 1.9 s | 3.8 s | 1.7% |
| 6 | 104.6 / 98.1 | 591.8 / 595.8 | -0.7% | 3.3 s, 0.6% | 2.0 s | 3.7 s | 1.5% |

The page showed two saved steps in each run, and three in pair 2. The last column matters only where the viewer shares the nodes' cores.
It reached 3.0% there, with the browser redrawing every chart each second. From pair 4 on, charts are redrawn only when they change.
Wall time was longer with the page in five pairs of six, by 1% to 16%. Without it, it varied by 8%, so a quiet machine must settle that.

One reading of the last step, 8 million agents, took 4.2 to 4.4 processor seconds and 1.7 to 2.2 s. Asking for the status is lost in
the noise: 0.62 to 0.92 s in 10 s on three idle nodes, against 0.76 to 0.81. Not measured: a real network, cold disks, or 1,000 real nodes.

## Drawing

The agents are drawn as shaded balls and lines into plain pixels, with a depth buffer. That takes 80 lines, no library and no
GPU, which a remote desktop or a test's browser may not have. For 1,000 nodes, bars are sorted by work and form one
curve, and a table names the eight that matter. That was looked at with made-up figures, one node twice as slow.

Looking at the screenshots found what the assertions had not:
- Colouring `cortex` by `layer`, which only somata have, gave a grey cube: the segments covered them. A segment
  now takes its cell body's value, and other agents without the field are left out.
- The heading said saved step 900 while the charts ended at 950, as announcements outrun the status. They now update it.
- A tall, thin world was cut off at both ends.
- A young `monolayer` was a speck in its dish. The view now frames the agents, and only ever widens, so that it holds still under the slider.
- With a plug-in of another version, the page said for ever that no step was saved. It now says why a reading failed.

The tests found that an archive's record did not name its own step.

## `halo plan`

It populates up to 4,096 plots, counts, and multiplies by the kinds' sizes, with 25% added to the memory for spare
room and ghosts. That 25% was a guess, made before this comparison with runs on two nodes, in which the plan was told
the number of agents:

| Run | Agents | Planned over reported memory | Planned over real save |
| --- | --- | --- | --- |
| `spheres`, side 72 | 432,000 | 1.13 | 1.00 |
| `tumour`, side 60, grown | 333,557 | 1.05 | 1.00 |
| `cortex`, scale 0.1, step 800 | 89,603 | 1.07 | 1.05 |

It errs on the safe side, so it stays. Messages in flight are not counted. The further 20% for the fullest region is
a guess that has not been checked.

## The launchers

The Slurm test, which also passed as the user `nobody`, runs real `slurmctld`, `slurmd` and `munged` from unpacked
packages, with three loopback addresses as its nodes. The first job gets its signal, saves and archives; the second
goes on with two nodes, and ends on the reference's digest. `mpirun` ends a job when one rank dies, so a rank is a
shell loop that restarts its node. Neither has been tried on separate machines, and the systemd unit has only been
through `systemd-analyze verify`.
