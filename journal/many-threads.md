# What threads lose against separate runs

**The problem.** 16 threads kept 77% of the speed of 16 separate runs, where they had once kept 95%. On 8 threads a large grid and a large
substance were 3.9 times as fast as on one, and making the first state 1.7 times.

The figures are medians of three, with the range, from a machine of 32 virtual cores that ran nothing else. Its host was busy: the same run on one
thread took 6.0 to 8.2 s. The two commits ran in turn. [uneven.csv](../bench/results/uneven.csv) has every run.

| | 31df538 | a5c34f1 | Eight separate runs allow |
| --- | --- | --- | --- |
| `spheres` on 16 threads, M updates/s | 164 (160 to 166) | 176 (171 to 178) | |
| That as a share of separate runs | | 94% (92 to 104) | |
| The same with the last save | | 86% (83 to 92) | |
| `cortex` on 8 threads, M updates/s | 67 (66 to 68) | 69 (59 to 72) | |
| That as a share of separate runs | | 93% (88 to 102) | |
| `spheres` on 8 nodes, likewise; with the last save | | 88% (73 to 90); 81% | |
| The grid on 8 threads, seconds | 1.39 (1.38 to 1.52) | 1.20 (1.01 to 1.25) | |
| Times as fast as on one thread | 4.0 | 5.9 (5.5 to 6.8), but see below | 7.5 |
| The substance on 8 threads, seconds | 1.87 (1.84 to 2.15) | 1.77 (1.55 to 1.95) | |
| Times as fast | 4.1 | 4.8 (4.0 to 4.8) | 6.8 |
| The first state on 8 threads, seconds | 1.14 (1.10 to 1.22) | 0.38 (0.37 to 0.41) | |
| Times as fast | 1.7 | 5.3 (4.9 to 6.5) | 7.5, in the one quiet round |

The grid's 5.9 flatters it. One thread took 6.9 s in the new commit's turns and 5.5 s in the old one's; against the latter it is 4.6. When the two shared a core,
the new one used only 1 to 3% more time, so the rest was the host. A lone thread has since gone back to taking
the strips in a row, which made the two level.

## Much of the fall was in the measure

Since [saves are streamed](streamed-saves.md), the last step waits for the disk, and `stepping_s` includes it: 3.5 s of 22 on 16 threads. Separate runs end at different
times, so their saves overlap each other's steps, and they lose half as much. `bench/costs.py` now prints the share both ways. Without the save, the old commit's
164 is 90% of the same separate runs. We did not run the commit that had 95% again.

## The heap

Tracing where threads sleep, with `perf record -e context-switches`, found about 135,000 sleeps on the heap's lock in the first state and the first two steps of a run on 8 threads,
and few afterwards. Those steps took two to four times as long as later ones, which in a lone run they do not. Threads also all fill the same fresh huge page at the heap's end,
and so must wait while it is cleared.

| Design | First state on 8 threads | |
| --- | --- | --- |
| One heap, with pages mapped ahead on all threads | 1.14 s | Removed |
| An arena for each thread (`arenas.hpp`) | 0.45 to 0.73 s | Each thread still made an equal part of each batch, and waited for the slowest |
| The same, with each batch shared | 0.38 s | |

Gaps in one arena are of no use to the others, and a restore puts everything in one. So an arena does not grow while another has much more room in gaps.
The peak memory on 8 threads rose by 46 to 77 MB, with three models of 0.9 to 2.2 GB. After a restore it was not measured.

## Arrivals

A thread locked a block for each migrant, ghost and letter that it added, and unlocking was 1% of `cortex`'s profile. A job now holds its rows back, and
locks each block once. The gain is within the noise. Threads wait for each other for only 1 to 2% of a step, so the schedule itself was left alone.

## The grid

Each thread had a slab, and then filled the wedges between slabs: two barriers for eight sub-steps, and 1.75 passes through memory where one thread makes one.
Eight threads used 26% more processor time than one, and in each phase the slowest used a third more than the mean.

| Design | A step on 8 threads | |
| --- | --- | --- |
| Slabs and wedges | 151 to 217 ms | |
| [Each slab stays with one thread, and the outer two are thinner](experiments/README.md) | 164 to 235 ms | No gain: every phase still ends with its slowest core |
| Strips that follow each other (`sub_steps.hpp`) | 126 to 156 ms, as a mean with the save | No barrier, and a quick thread takes more strips |

The first two rows are medians of steps, from another, noisier hour. A grid with margins, which is one on several nodes or with periodic walls, has only one pass between exchanges.
Its strips then move at the pace of the slowest thread; that case was tested, and not timed.

**On 8 nodes it is 3.5 times as fast** (3.2 to 4.0). Eight nodes use 130 ms of processor time each for a step that one thread does in 440: margins repeat work and make rows short
(75 ms against 47), and a fifth goes on the network. Margins of [4 and of 12](experiments/grid_margins.patch) voxels took 2.55 and 2.64 s, where 8 took 2.51, well within the runs' range.
Stepping the inside while margins travel was not built. It could hide only the waiting, a third of the step.

## The substance

Its steps in mid-run were already about 5 times as fast. The first step cleared every array on one thread, and the last packed the whole grid for the save on one. Now the system
clears pages as they are first used, and each thread packs a share. Slabs stay with their threads, and the smoother's strips come out even among them, where 14 went to 8 threads. Together
that gained 5%, which is within the range of the runs. On a machine whose host must first supply each fresh page, one thread spent 0.2 to 1.1 s more in the
system, once. We suppose that this is one more array in huge pages. The timed runs had their pages supplied beforehand, and do not show it.

Eight separate runs slow each other by 17%, so 6 would need 88% of what the machine allows. Threads use 18% more processor time than one. Most of that is in the agents' deposits, which each
thread puts in its own table, and which are then merged. Nothing was built for 8 nodes, which are 3.9 times as fast.

## Nodes

Nothing was built. With `spheres`, 8 nodes spend 2.7% of a step on the codec. In a quiet run the node that we traced hardly waited, and on a busy host it waited for up to half of a step,
as [waiting.md](waiting.md) found. Threads do not wait like that, because any thread can take any block.
