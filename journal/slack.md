# Slack: blocks that step on their own

**The problem.** On 64 rented machines `spheres` kept 48% of the lone rates. A machine's speed wanders in spells of a few steps, which
no balancer can follow, and in spells of hundreds, which no slack can absorb. [scaling.md](scaling.md) saw only the second kind, since it
sampled speeds every 2 s, and its conclusion that no design keeps 70% was wrong: a stand-in with real sockets, nine nested shells and
gifts of blocks kept 80 to 85% on such machines, once. This entry is about the short spells, and [moves.md](moves.md) about the long ones.

**Corrected.** The stand-in's 80 to 85% came from single runs, and did not repeat: on other machines it kept 52% with two shells, 51% with nine,
and 66% with gifts, which it did not charge for. Shedding work quickly, which this entry proposes at its end, loses when recorded speeds are replayed.
The stand-in is in [experiments/stand_in](experiments/stand_in), and [calm-balancer.md](calm-balancer.md#the-replay) has the replay. The shells [have been removed](large-blocks.md#shells).

## Shells, or blocks

| Option | |
| --- | --- |
| Shells as units, each with one step number | Little to keep track of. But threads meet at the end of every shell, and a late peer on one side holds up the frames to the other |
| Cubic blocks that step freely | In the stand-in they kept 54%, against 56% in lock-step: 58% of the work is in the outermost layer |
| **Free blocks, cut as shells, and taken in the order in which the border needs them** | One mechanism for slack, for threads and for grids |

What counts is the mean depth of the work, in blocks from the border. A cube of 8 x 8 x 8 blocks has 0.6. Eight shells, each a 24th of the
side, have over 2, and an inside can be that much ahead or behind. The price is ghosts: a slab has about 55 for 100 agents, and a cube 35.

## One wait, not two

A block's rim used to take in its immigrants. A neighbour would then wait for the neighbours' neighbours, which halves the depth. So
the block that an agent leaves shows it, as a loose ghost, to every block near where it lands, as nodes already did for each other.

Letters had the same flaw: they went to where the recipient was, and were forwarded. Now a letter goes to every block within one move
of that place, and the block that holds the recipient keeps it. That also ends the second round of frames, which `cortex` paid in every step.

Moves of over 16 radii are *far*. Only steps that allow them make all blocks wait, and letters are then forwarded in the last far frame.
A model can allow them for one kind and some steps. Blocks that hold no such agent then do not hold up the far frames.

## Grids

A node keeps two arrays, for even and odd states. A block copies what it holds into scratch, diffuses what it owns, and writes that to the
other array. Sending pieces from block to block would have cost `cortex` ten thousand tiny copies a step. Deposits in a voxel that lies wholly
inside the block are applied there. The rest go to every block that holds the voxel.

## Cutting blocks anew

Bringing all blocks to one state first would be simple, and would throw the slack away every 16 steps in a growing tissue. So a new set of
blocks takes over from the next state that no block has reached, and a new block's first job is to copy from those that it replaces.

## First figures

64 one-core machines, `spheres` with 2 million agents each, one run each, all within ten minutes. Alone, a step took 86 ms. All runs
of one length gave one digest. Times are in ms a step, and *off core* is part of *compute*: mostly the network.

| | Steps | Median step | Compute | Off core | Waiting | Moved |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 02fc94b | 150 | 181 | 108 | 13 | 65 | |
| Shells, no balancing | 150 | 174 | 124 | 22 | 52 | |
| The same in 8 x 8 columns, with 8 peers | 150 | 160 | 122 | 17 | 45 | |
| Shells, and the first balancer | 300 | 181 | 127 | 24 | 60 | 10 GB |
| The same in columns | 250 | 194 | 134 | 25 | 57 | 13 GB |

The stand-in kept 68% with nine shells, and 80% with gifts and 6 peers. So **this has gained next to nothing yet**. Nodes are busy for about
the same share of the time as in the stand-in, 74% against 77%, but a step costs 45% more than alone where the stand-in's costs 11% more.
And the balancer chased noise. These runs also had a bug, since fixed, that joined all blocks in the first step and cut them again.

## Where the time goes, on 27 machines

`spheres` with 2 million agents each, one run each, in ms a step. These machines were slower and less even: alone, a step took 103 to 231,
and 184 in the mean. Four minutes later single machines had changed by up to a half. The three runs of 150 steps gave one digest.

| | Steps | Median step | Compute | Off core | Codec | Waiting | Moved |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 02fc94b, no balancing | 150 | 239 | 183 | 28 | 6 | 51 | |
| One shell, no balancing | 150 | 252 | 194 | 41 | 7 | 48 | |
| Shells, no balancing | 200 | 254 | 206 | 45 | 7 | 40 | |
| Shells and the balancer | 150 | 262 | 211 | 45 | 9 | 46 | 1.3 GB |
| The same | 400 | 267 | 211 | 45 | 10 | 51 | 5.1 GB |

So the new stepper is still 6 to 12% **slower** than the old one here. Threads other than the compute thread, the kernel's and the rented
network's among them, take about 12% of a core. The waiting has another cause. Take each node's busy time, averaged over a window of steps,
and then the slowest node in each window:

| Window, in steps | 1 | 4 | 8 | 16 | 32 | 64 | Mean node |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| No balancing | 295 | 285 | 282 | 277 | 268 | 253 | 216 |
| With the balancer | 316 | 304 | 296 | 288 | 281 | 271 | 222 |

Slack of 8 steps can win only what lies between the first column and the third: 4 to 6%. The rest is spells of 30 to 100 steps. The balancer
smooths over 32 steps and acts 16 later, so it arrives as a spell ends, and the slowest node is slower with it than without. We had guessed
that only spells of hundreds of steps were left for it. To be tried next: a slow node sheds work within a few steps, by how far it lags. (That lost in the replay, and was not built.)

## Letters to small blocks

With blocks of 8 agents and long moves, a letter comes to dozens of blocks, and each sorted all that it got. Two simulated schedules then ran for
over eight minutes under the sanitizers. A block now drops the letters of others before it sorts, and one of those schedules saves 51 steps in 12 s, up from 18.
That was not enough. Where a model has letters, a block is now not halved once it is within four moves, or twelve radii, across. In a release build the two
schedules went from about 60 s to 9, and from 21 s to 16. The price: schedules with letters have fewer, larger blocks.
