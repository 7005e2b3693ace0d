# Saving without a second copy

*The figures were recorded in 3a68d03, and none is of later code.*

**The problem.** A save began by copying the whole state, so a node peaked at about 600 bytes for an agent of 268, and state could fill only 40% of a machine.
One thread prepared a paced save, and one did all the sending: on 8 cores the last save of 1.9 GB took 17 s. And a save's cost was assumed, at 100 MB of state a second,
so such a machine went 200 s without one.

All figures are from one busy virtual machine (Zen 5, load 30 to 110 on 32 cores). Nothing here has yet been timed on separate machines.
[save_options.patch](experiments/save_options.patch) switches on each option that lost.

## Two routes

The thread that brings a block to the saved step [compresses it](parcel-compression.md), while it is in the cache. Blocks then wait while 4 MiB, and 4 more for each thread, are on their way.
With no copy, the saved step cannot end before its bytes have left memory. The question is where they go first.

Two nodes of a million `spheres`, 300 steps and three saves, twice each. Seconds of processor time, for both nodes:

| | The loop, halos included | The disk's thread | The saved step waits for |
| --- | --- | --- | --- |
| **To the own disk, and copied from there** | 2.58, 2.15 | 0.92, 0.86 | One disk |
| To both disks at once | 2.31, 2.00 | 0.67, 0.70 | Two disks and the network |
| As the first, reading through the page cache | 2.34, 2.72 | 1.21, 1.06 | One disk |

Reading back costs about 0.4 ns a byte, against 13 for sending on rented machines. In return the sending hides in the time that nodes wait for each other, or on other cores,
and no step waits seconds for it. So that is the route of a large save in mid-run. The direct route stays for three cases:

- A save that is hurried, such as the last, since no step is spared.
- One that fits the bound. Nobody waits for it, and it is paced as before.
- One whose own disk is nearly full, or failed the last piece.

**What it costs.** If the own disk fails in the middle of the first route, the blocks have stepped on, and the run must go back to the last saved step. Before, the
second copy would have served. It happens once: the vault remembers, and goes direct until the disk takes a piece again.

Pieces are copied one after another. Each comes in parcels of up to 3.5 MiB, and four at once would put 170 ms of sending into one step of a rented core. That is reckoned, not measured.
Two nodes of 2 million `spheres`, with default saves over 2,200 steps, had a median step of 101 ms and a p99 of 137. The slowest took 410 ms. When 8 nodes wrote 8 GB
to this machine's one disk, a step took 12 s: a slow disk now shows in one step.

## All cores and links

Parcels are dealt to up to four pieces, which go to four holders side by side; before, they went one after another. With more than one thread, the connections of saves are
served by threads of their own. Five nodes of two threads, one save of 0.97 GB, in seconds of processor time:

| | The loop, start-up included | The sockets' threads |
| --- | --- | --- |
| **Sockets on their own threads** | 0.99, 0.86 | 0.59, 0.55 |
| Sockets on the loop | 1.39, 1.39 | |

Loopback is cheap, so this shows only that the work moves, and costs little more. On rented machines, where a byte costs 13 ns, we expect the sockets to be most of it.

## Knowing the cost

We wanted an early save as a probe. But on `spheres` any save is of full size, and would add 6 s to a run of 70. So each block is compressed once in 2,048 steps, in turn, and thrown away.
That gives a save's size and the time to compress it. Only the price of moving a byte is assumed, and it is divided among the threads.

A real save then corrects the forecast. It used to be measured against the step's time before the save, which in a growing model counts growth as cost. Now it is the share
of the time that goes on stepping, during the save against before.

With cheaper saves, the old rule of 25 costs to an interval would save the main job twice on its way, for 6% with the last. So only the first save comes after 25 costs, later ones
after 40, and none within half an interval of the end. By the forecast of 2.1 s for the last, the job saves once, near step 640, and saves take under 4%.

## Memory

Peak resident bytes for an agent, with one thread a node:

| | Nodes, and agents on each | Before the first save | With saves |
| --- | --- | ---: | ---: |
| `spheres` | 8, of 2 million | | 369; 398 on the fullest, after a move |
| `spheres` | 2, of 2 million | 338 | 358 |
| `spheres` | 2, of 5.8 million | 313 | 322 |
| `churning_spheres` | 2, of 2 million | 835 | 860 |
| `cortex` | 2, of 1.6 million | 467, at step 990 | 483 |

A save adds 25 to 50 MB. So the last two rows miss their aims of 640 and 400 for what stepping holds: the blocks of `cortex` alone count 389 bytes an agent, and moves leave more.

The process takes 1.05 to 1.25 times what the blocks count. State may now fill two thirds of what is left after 256 MiB. At 1.3 times that, where a run ends at once, the worst of those ratios
just fills a machine of 4 GiB. Below 482 MiB the old share stays.

`halo plan` now counts 1.2 ghosts for each agent. It says 342, 844 and 431 bytes for those three models, where their blocks count 310, 820 and 389. With two nodes of 600 MiB
it expects 1.27 million `spheres` to fit; 1.46 million do, and 1.71 million do not.

## Left

The solver's grids, imports and restores [came later](streamed-restores.md), and so did [an early first save](cheaper-faults.md#the-first-save).
