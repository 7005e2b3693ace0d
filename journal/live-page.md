# The live page, and planning a run

## The problem

A run takes hours, and people want to look at it. Looking may not slow it by more than 1%. A node that is late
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

`halo export --sample` keeps a share of the agents, but reads the whole save to find them. A checksum covers a
whole parcel, which is one block, so a block is the least that a holder can read.

- *Each node keeps a thin sample as it saves.* That would be the best picture: even, at any size. It would add work
  and a file to every save of every run, looked at or not. Not built.
- *One box of the world.* The picture is whole, but its cost is not known beforehand where the density is uneven,
  and it may be empty. Not built.
- **Evenly spaced blocks.** Chosen. Going through a piece's index, a credit grows by a share of each parcel's bytes,
  and a parcel is read whenever the credit is positive. So at most the budget and one more parcel are read, and
  never none. At most 64 pieces are opened. Agents are then thinned by a hash of their ids.

A save under 64 MiB, about 250,000 agents, is drawn whole. One of 3.9 million shows as some two dozen patches inside
the regions' outlines. Of billions, they will be specks: enough to zoom in on, but no view of the tissue's shape.
That is when the first option would pay.

## What it costs

[experiments/live_page_cost.py](experiments/live_page_cost.py): three nodes on loopback, holding a save of 1.05 GB.
Processor seconds of all three and their etcd, in three rounds. The machine was very busy (load 50-90 on 32 cores),
and the cluster idle, since 1% of a running one could not have been seen.

| | Processor seconds |
| --- | --- |
| 10 s with no server | 0.79, 0.81, 0.76 |
| 10 s with a server | 0.82, 0.62, 0.92 |
| One sample, of 64 MiB | 0.16, 0.17, 0.19 |
| A sample from the whole save | 2.62 |

The polling is lost in the noise. Samples are paced to 2 MB/s, so one in 34 s: 0.5% of one core, shared among the
holders, and only while a page is visible. Not measured: a running job with and without a viewer, a real network,
where a byte costs several times as much, and the status of 1,000 real nodes.

## Drawing

The agents are drawn as shaded balls into plain pixels, with a depth buffer. That takes 30 lines, no library and no
GPU, which a remote desktop or a test's browser may not have. For 1,000 nodes, bars are sorted by work and form one
curve, and a table names the eight that matter. That was looked at with made-up figures, one node twice as slow.

Looking at the screenshots found what the assertions had not:
- Colouring `cortex` by `layer`, which only somata have, gave a grey cube: the segments covered them. Agents without
  the field are now left out.
- The heading said saved step 900 while the charts ended at 950, as announcements outrun the status. They now update it.
- A tall, thin world was cut off at both ends.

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
