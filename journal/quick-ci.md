# All the tests in twenty minutes

`scripts/test` took 33 to 53 minutes on 32 cores. Work went in without a full run, or did not go in at all.

## Where the time went

Core-seconds on 32 virtual cores of an AMD EPYC, all busy. They are good to about a tenth, since the cores are shared.

| | Core-seconds | |
| --- | ---: | --- |
| Release build | 3,100 | |
| asan build | 3,700 | |
| tsan, fuzz and clang++ builds | 2,000, 1,800 and about 1,700 | Each compiled the whole engine again |
| clang-tidy | 2,600 | |
| Unit tests and simulator, release | 2,000 | |
| The same under asan | 11,000 | A schedule takes 4.5 s, against 0.8 |
| Real processes | 6,500 | 7,400 s of workers' time. About half is the compiling of models |

That is 34,000, or 18 minutes if no core were ever idle. So about half of the 33 minutes was idleness: eight stages ran in turn, each ended on its longest test, and one seed
needs several minutes under asan.

**A wrong guess:** that the tests of real processes mostly wait. On average each worker keeps 0.9 of a core busy, since tests that compile balance those that wait.

## What was tried

| Option | Its own gain | |
| --- | --- | --- |
| One tree of jobs, the longest first | The idle half | Kept |
| One test for each ten seeds, and for each seed that has failed | Lets the slowest begin first, and holds each to one core. Before, each of 12 campaigns started 32 processes | Kept. The 1,449 schedules and their limits are the same |
| Compiling each folder as one, in the clang++ builds | `halo` and its models: 630 core-seconds, from about 1,700 | Kept. 20 private names had to be made unique in their folders. The release build stays file by file, for daily work |
| asan at `-O2` | Compiling costs the same (12.5 s against 11.4 for a large file, 1.3 against 1.5 for a small one). The slowest seed took 268 s of its 600, but it was not timed at `-O1` on the same commit | Kept |
| The fuzzers depend on two models, not on all | About 150 | Kept |
| clang-tidy's headers from `protoc`, not from the build | 550: CMake builds a layer's libraries before it generates its headers | Kept |
| Installing the tests' tools while the engine compiles | About a minute, on a fresh machine | Kept |
| Precompiled headers | 0.6 to 0.7 s for a small file, and nothing for a large one (11.4 against 11.4). Nothing for clang-tidy | Dropped: templates cost the time, not parsing |
| A smaller quarantine for asan, or never returning memory | None: 52 s against 50 for 11 schedules | Dropped |
| A cheaper simulator | Its profile is flat. The largest part is the keepers' protocol, at about 30% | Not tried |
| No plain clang++ build, with tsan at `-O3` in its place | 1,700 | Undone. A review found code that sanitized builds leave out, which no clang++ build would have run |
| clang-tidy on whole folders | Perhaps 1,800, by the builds' ratio | Not tried. A check of unused aliases sees only the main file |
| Sharing compiled models between tests | They share one cache already. Most of those that compile test the compiling | Not tried |

**Why a scheduler of our own.** CTest has weights, costs and fixtures, but cannot learn of tests from a build that it runs itself, and gives a build a fixed number of cores.
Ninja 1.11 has no job server. `scripts/ci/scheduler.py` is a hundred lines, and CTest still lists the tests.

No job passes a longer one that waits for cores. Otherwise 4,000 small tests would starve the builds.

## What it took

From a fresh clone with an empty compiler cache and the Debian packages installed, d6b9251b passed in 1,236 s and 31,600 core-seconds, while three cores did other work.
An earlier tree of jobs ran beside a load of 60 to 230 in 2,468 s, and no test failed for that load.

**A mistake of ours.** `scripts/test` began the first build in the background, installed the tools, and then waited for `$!`. A process substitution in between had replaced that, so it waited for nothing,
and two builds ran in one folder. That passed twice, and then `objcopy` met a file that the other linker was writing. The first sign had come much earlier: the scheduler met a child that it had not started,
and we took that for a harmless leftover. So the 1,236 s include much of the release build twice.

With that mended, 3fb65be2 took 1,182 s on idle cores, and failed two tests: [a race in `halo job`](batch-jobs.md#a-draft-that-was-deleted-while-it-was-written), and a test that listed a folder while a node deleted it.
