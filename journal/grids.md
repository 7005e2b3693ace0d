# Grids and their margins

*The figures were recorded in c60b788, bcb3812 and 6705fc0, and none is of later code.*

## The problem

A grid needs several sub-steps in a step to be stable, and each reads the voxels next door. Exchanging faces
after each would cost a round trip, about 1 ms between machines, for work of about 1 ns a voxel. Agents also read
and deposit in voxels that another node owns, since a layout's cuts fall anywhere. And the result must not depend
on the layout.

## What was chosen

**A margin of one voxel for each sub-step.** A node repeats its neighbours' work in that margin, which shrinks by
one voxel with each sub-step. The voxels then ride in the step's one frame to each peer.

**Deposits come after diffusion, and every holder applies them.** The order matters more than it seems:

| Order in a step | Messages needed |
| --- | --- |
| Deposit, then diffuse | deposits must arrive before diffusing, and voxels after: two rounds |
| Diffuse, deposit at the owner, send | deposits to the owner, then voxels back: two rounds |
| **Diffuse; send voxels and deposits to every holder; each applies them** | one |

The last works only because a voxel's deposits are [summed exactly](exact-sums.md): every holder gets them in
another order and must reach the same bits. The price is that a deposit spreads one step later.

**Explicit sub-steps.** Implicit solvers take any time step, but each solves along a whole line of the domain,
which would chain all the nodes on that line together. We did not try one.

**One dense array for each box of a region**, with a layer around it that stands for the walls. Neither the
stencil nor a reading has a branch. A region of many small boxes holds, and receives, some voxels several times.

## What the margin costs

A region of 64³ voxels in the middle of a larger grid, on one core of a busy machine, from
`experiments/exact_sums.cpp`:

| Sub-steps | Bytes received in a step | ns for each owned voxel and sub-step |
| --- | --- | --- |
| 1 | 202,816 | 0.68 |
| 2 | 418,304 | 0.73 |
| 4 | 888,832 | 0.79 |
| 8 | 1,998,848 | 1.08 |
| 16 | 4,980,736 | 1.66 |
| 32 | 14,680,064 | 5.20 |

Up to an eighth of the region's width the margin is cheap. At half, it holds seven times the region, and a round
trip every few sub-steps would surely be better. That came later, with [substances](substances.md). Voxels travel as raw doubles.

The first version received 308,952 bytes with one sub-step. It counted a box's upper face as inside the box, so a
cut that fell exactly on a voxel's face, as cuts into equal boxes do, cost a second layer on three sides.

On one node the stencil took 0.55 ns a voxel for 40³ voxels and 1.5 ns for 160³, which is beyond the cache. The
reference takes 27-34 ns.

## Reading

`concentration` is trilinear. The gradient of that interpolant would be the obvious `gradient`, but it jumps at
every voxel's centre and is only of first order. Interpolating the differences across faces is continuous and of
second order, and needs the same one voxel of margin. It costs 36 ns, against 13 for a concentration.

Root-mean-square error against a fading wave of amplitude 0.45, with a fixed wall, a closed one and a periodic
one, and with decay and a source (`tests/unit/grid/diffusion_test.cpp`):

| Voxels on a side | Value | Gradient |
| --- | --- | --- |
| 16 | 3.85e-3 | 3.53e-2 |
| 32 | 9.64e-4 | 8.90e-3 |
| 64 | 2.41e-4 | 2.24e-3 |

Both orders are 2.0. The test first gave 2.28 and 1.90. Its points were a low-discrepancy sequence, which
evidently did not sample the places within a voxel evenly; with random points the anomaly went.

## How it is checked

The reference and the engine share the constants of a grid, and none of the code that touches a voxel. They
agreed to the bit on 10,000 random worlds and layouts (`HALO_LONG=1 build/bin/grid_test`): flat axes, boxes
thinner than a voxel, empty regions, margins wider than the world, and a change of layout half way. Frames go
only to nodes within `GridSet::reach`, so a reach that is too short fails the test.

## Deposits were summed on one thread

Each deposit was listed, and all were put into the table after the threads had finished. For `clustering`, where every
agent deposits, that was 40 of 218 ns an update, and more threads did not shorten it. Now each thread has a table, and
only a sum for each voxel is merged. The sums are exact, so who made which does not matter. At scale 8 on four threads,
an update took 124 and 105 ns of wall time before, and 77 and 83 after, on a busy machine.

On one thread that gained nothing (275, 235, 277 before; 276, 239, 279 after), and neither did comparing a voxel as one word. We had
blamed stalls, but half of the time went on one load: the slot, at a random place in half a megabyte. Hashing tiles
of 64 voxels to one place took 321, 279, 364 to 311, 269, 353.
