# Memory follows the agents

**The problem.** [Credit](memory-on-credit.md) refuses a step before it passes a node's limit, but only where a thread has credit and may throw, and a refusal is no
answer for a run that should fit. An independent test found four inputs whose memory followed something else than their agents. We then tried their neighbours, and found four more.

Peaks of a node in MiB, one run each on a busy machine. The limit is 512 MiB unless given.

| Input | 0.3.0, or the commit before | Now |
| --- | --- | --- |
| 100,000 cells with 1,600 neighbours each, and a pair sum | Failed, and blamed the rule | 70 |
| 40,000 cells that each sum over a crowd of 40,000 of another kind | Not run; a smaller case fails | 73 |
| 1,000 cells in 2 billion plots | Gigabytes before step 0 | Within the limit, with a warning. It still takes minutes |
| `spheres` of 83 MiB on 192 threads | Failed | 250, on 8 threads |
| A first state of 5 billion | Refused at four times the limit | Refused at 160 to 189 |
| An addition of 50 million in one plot | Not run; a smaller case blames the model | Refused at 505, with the room that it needs |
| A grid of 20,000³, or of 600³ with sub-steps | Killed by us at 1,500 | Refused at 37 |
| A substance of 300³ on four nodes, with the agents in a corner | Failed at 979 | Ends well at 372 |
| One step takes 3.3 million cells to a corner of four nodes of 1,400 MiB | Failed | Ends well, and so do 5.4 million, which are 94% of what the state may take |

## What was built

| Memory followed | Now |
| --- | --- |
| Pairs | Listing stops at the six pairs for each agent beyond which none were kept anyway, and the rest flow straight into the term. What all blocks keep is counted as it grows, and no longer only after the step |
| Plots | `PlotsNear` is a few runs of plots on each axis, found by halving, so even a line of 10^12 takes no memory |
| A guess at the first state | No blocks are planned for more agents than can fit. One plot's agents go to their blocks 4 MiB at a time, with cuts between |
| Threads | A node runs one for each 64 MiB of its limit. Each had taken about 9 MiB, and holds 4 MiB of credit |
| An addition's plot | Its nursery settles the overdraft after each agent, and drops the rest when that fails. The step is refused once the model's code has returned |
| Voxels | The coordinator refuses grids that cannot fit at two values a voxel, and shares them out evenly if a first layout by the agents would overfill a node. The solver's arrays are cleared lazily, so they were not resident when credit looked. Each now claims what `mincore` finds absent of them all |

## A step that moves most agents

The new region of a node was one block, since blocks are planned from the last state. It held the agents four times: the old tables, the arrivals, the merged table, and the copy from which a sort scatters.

| Change | Largest case that passed, of those tried on nodes of 1,400 MiB |
| --- | --- |
| Arrivals give their pages back as they are merged, and a large table is sorted in slices that cut across its rows | 3.3 million; 4.8 million failed |
| Near the limit, a page that most agents have left is abandoned: the others become migrants to their own block, and the private fields' memory goes at once | 5.4 million |

Giving back only the system's pages that happen to be vacant was not built: with a tenth of the agents staying, it frees under half of rows of 512 bytes.
Compacting the table in place is impossible in mid-step, since neighbours read it by slot.

To check both, we made slices 20 kB and abandoned every page that any agent left. `cortex`, `spheres` and five test models, with audits and random sorts, gave the reference's digests.

## Cost

Instructions on one thread, by cachegrind: `spheres` 662.6 million against 662.3 before, and `cortex` 2,940.9 against 2,939.4. The digests are the same.

## Wrong guesses

- The overdraft of an addition was first settled by a look at the resident memory alone. But an array that had just grown by an eighth filled that room without a claim, and the watchdog then blamed the model.
- The solver's arrays at first took credit wherever they were made. A new epoch makes its first ones while the last epoch's may still be there, so a recovery could have been refused. Only the solver's jobs now do.

## The target's world

`cortex` at `scale=40000` is 98,387 wide, which 32 bits do not hold at 2^-16. From a width of 65,536 on it takes 2^-15; no scale that was accepted before changes.
Its first state is not small: 47 million agents, and 756 million voxels that take 20 GB. So we ran it with a hundredth of the progenitors and pioneers: three steps on 8 nodes, at 2.5 GiB each, and a save.
`verify --sample` at the periodic wall took 44 MiB, and the export of a box 59. The whole first state, a kill, and counts beyond 2^32 were not tried.

## Left

- Every plot is still filled, so 2 billion empty ones take minutes. One could skip the plots whose questions, such as `share` and `contains`, have the answers that a plot which stayed empty got. That needs `Plot` to record them.
- Ids, positions and visible fields are still held both in their columns and in migrants' rows, since neighbours read the columns until the step ends. So 35 million agents without fields, which all jump, are refused on a node of 3 GiB that holds them at rest.
- Cutting a block takes its memory twice. After an addition of 5.2 million to one block of a node of 1,400 MiB, the run went back three times, saved, and ended well.
- The dry step that measures a refused addition makes all of it, which takes minutes for billions.
