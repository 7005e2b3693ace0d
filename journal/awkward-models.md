# Models that we did not write

**The problem.** The engine was tuned on models that fill their space evenly, move little and have millions of agents. Models by other people
were up to a hundred times slower than they should be. `bench/uneven.py` now times them. These are medians of three on an idle machine of 32
virtual cores, in seconds; [uneven.csv](../bench/results/uneven.csv) has every run.

| Case | Ways | ddfca13 | 9b36d18 |
| --- | --- | --- | --- |
| A colony | alone; with 100 strays | over 100 times as long, on a busy machine | 0.125; 0.148 |
| 300 agents | 1 thread; 32 | 0.26; 1.09 | 0.26; 0.21 |
| Every agent moves far | 1 thread; 8; 8 nodes | 3.59; 2.34; 0.74 | 2.80; 0.56; 0.73 |
| A grid of 150 voxels cubed | the same | 7.07; 4.14; 3.19 | 5.54; 1.40; 1.83 |
| A substance of 200 cubed | the same | 7.27; 2.25; 2.03 | 7.60; 1.96; 1.97 |
| The first state | 1 thread; 8 | 1.95; 1.91 | 1.86; 1.11 |
| `clump` | 8 threads; 8 nodes | 7.10; 14.8 | 7.11; 11.9 |

## Causes and cures

| Case | Cause | Cure | Considered, and not built |
| --- | --- | --- | --- |
| Strays | A block's cells follow its mean density, so the whole colony fell into one | Space is folded to and fro, which parts no neighbours (`fold.hpp`) | Cutting blocks round the colony needs a rule against merging them again, and a slow first step. Clamping to the colony's box fails with two colonies |
| Few agents | Every job of a step of 60 µs woke all threads | A thread is used for each 150 µs of a step | A limit on the count of agents, which would keep a few costly ones on one thread |
| Few costly agents | Blocks were cut by count | They are also cut by the lesser of their last two times | |
| Far moves | A lock for each migrant, and a frame even within the node. Then, the heap's lock: each block gave up its records and took them back a few rows at a time | Migrants are sorted by block, and blocks keep their room until they have settled | |
| Grid | Each sub-step went through main memory, and walls were filled on one thread | Up to eight sub-steps in a pass (`sub_steps.hpp`) | Overlapping strips, which at that depth would repeat a third of the work |
| Deposits | Merged and applied on one thread | Stripes (`striped_deposits.hpp`) | |
| Sudden loads | Plans ran over 20 steps ahead, for slack that is of no use while all wait for one node | The lead is about 8 steps, and surveys are twice as frequent, while the load is uneven and moves are cheap | |

**A wrong guess.** The migrants' locks were not what held eight threads back. With those gone the run was little faster, and the profile showed
threads asleep on the heap's lock.

## What is left

- The grid, the substance, the first state, and threads against separate runs are taken further in [many-threads.md](many-threads.md).
- On 8 nodes, `clump` takes 1.7 times as long as on 8 threads, a costly clone and a collapse 1.6, and a hot spot that jumps every 25 steps 2.5.
  [Plans have since been shortened](sizing.md#sudden-loads-on-one-machine). The forecast takes cost to grow as the 1.5th power of the agents, where `clump`'s grows as the square.
