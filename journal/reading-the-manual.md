# A newcomer's reading, and how the manual was cut

**The problem.** ARCHITECTURE.md was written beside the code, so nobody knew what it told a reader who had not seen that. And the manual had grown a sentence for each bug.

## The reading

A model that had seen no source file wrote this from ARCHITECTURE.md at e8c394ef. It had also read the README, promises.md and faults.md, so the test was a little too kind.

> **A step.** A node owns a box, cut into blocks. A block takes in what has come for it, runs the rule on its agents, reading its neighbours' old columns and writing its own new ones,
> and hands what leaves it to other blocks or to a peer's frame. It may do so as soon as its neighbours have reached its state, so blocks differ by several steps, but neighbours by at most one.
> A frame goes when the blocks near that peer have stepped. Counts go up a tree, and plans, which limit how far nodes run, come down it.
>
> **A commit.** The coordinator swaps the one value in etcd, and tells the voters' leader the revision. The leader fetches the value from etcd, and has a quorum sync it.
> Then *every* node syncs the run's metadata file, and only then are clients told. For a save, the shards and the manifest are on two machines first, and the value only names the save.
>
> **A recovery.** The coordinator notices silence, commits a new epoch number, and gives the survivors a layout close to the old one. All of them read the last *announced* step from the shards and go on,
> while lost copies are made again. If the coordinator itself is lost, etcd elects another, which does the same.

It was then held against `stepper.hpp`, `stage_graph.hpp`, `schedule.hpp`, `registry.cpp`, `keeper.hpp`, `run_job.cpp`, `participant.cpp` and the coordinator's headers. The outline of all three was right. These were not:

| The reading | The code | What misled |
| --- | --- | --- |
| The leader fetches the value from etcd | `Keeper::persist` carries it | The diagram's call had only a generation and a revision |
| Every node syncs the metadata file | Failing and slow disks are not waited for. Two machines must have it | The diagram again. One hung disk would then stop the cluster |
| A recovery goes back to the last announced step | Or to a later unannounced checkpoint, or to an older state | The glossary said so, and "unannounced" came once, undefined |
| The coordinator notices, and at once begins anew | Nodes stop by themselves, and a roll call comes first | No word of either. Six mechanisms shared one paragraph |
| Lost copies are made during the restore | Repairs pause until stepping resumes | "Meanwhile" |

These were puzzling:

- *Generation* meant a buffer of columns and an incarnation of etcd. *Frame* meant a message and a film's picture, and neither was defined.
- The *keepers* synced the metadata, though the glossary made them only the first voters. The code's `Keeper` is a part of every node.
- State, digest, kind, link, peer, migrant, deposit, substance and lanes were used, and not defined. Loaded dice, resting agents and "a period of its own" were riddles.
- Why must a peer's frame wait until ours has gone? Because ghosts are patched in place.
- Who knows where the copies are? The nodes' inventories, and not the metadata. That is why an old disk is harmless, and it was not said.
- "Only long moves and the solver make all blocks wait" left out a reading with a lag of 1.

All are mended. The glossary still has 20 rows: chunk, node, ghost and metadata file joined the rows to which they belong, and recovery became a section. The rows define about as many lesser terms again, in italics.
The mended text has had no second fresh reader.

## The manual

| Option | |
| --- | --- |
| Cut every page to half | Nearly every sentence of faults.md states a limit that holds, and a promise or a test rests on many. The time-outs that we compared with the constants of `src/cluster` and `src/keeper` agreed |
| Shorten the promises | Any new wording might be weaker. They are word for word as they were, but for one link |
| **One topic a page, with the rare ones under Reference** | Chosen. faults.md, semantics.md, files.md and commands.md became 13 pages. The mechanisms that a header already tells were cut to what a user sees, and one *term* replaced four accounts of the back-off |

So a reader of one topic has a third to a half as much to read, but the whole is only a little shorter. [promise-sources.md](promise-sources.md) has the history that left promises.md.

What had gone stale: files.md said that readers load a run's code, which P77 denies. commands.md said that every processor runs the same instructions, which lanes ended, and left writes to globals to the user,
though they now fail the run. promises.md had 37 names of checks that `tests/` lacks or has renamed, and gave P76 to P83 none by number. A test now looks up each name on that page.

## Figures of earlier commits

These left the manual, or lost their commits there.

- substances.md: the tables of accuracy were of 869610c. At e8c394ef `halo observe bench/models/oxygen_ball.cpp` and `solver_test` give the same digits; the converged column was not made again.
- At 6705fc0 a cycle took 11 to 16 ns a voxel on one core, or 24 to 52 with `fixed` or `relative_diffusion`. The counts of cycles are of 95c7100, and were not made again.
- With 8 million voxels, 8 nodes on one machine were 4.4 to 5.0 times as fast as one at dd3347c, and 3.9 times in a draft of 3a68d03.
- validation.md: the monolayer is of 0a39aaa and the spheroid of 661ab4e, both from before [the vectoriser went](bugs/w1-no-vectoriser.md), which made steps slower.
  For 0.3.0, `bench/monolayer.py` and halo's half of `bench/spheroid_growth.py` and `bench/spheroid.py` ran again, once. The monolayer and the necrotic spheroid gave the same digits, and the growing one moved by under 0.3%. PhysiCell's source was not to be had, so its runs were not repeated.
- Saves cost 6 to 10% on real machines at e77b436, and an open live page 1% at c100565.
