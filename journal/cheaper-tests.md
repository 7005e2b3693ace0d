# Less work for the same tests

By 0.3.0, `scripts/test` took 37 to 40 minutes on 32 cores, from [twenty](quick-ci.md). After a release build of 4,300 core-seconds it spent 63,900: tests under asan 24,300,
real processes 18,500, four other builds 10,300, clang-tidy 5,200 and unit tests 4,600. That is 35 minutes with no idle core, so a better order could not be enough.
No seed, limit, workload, fault or check of a sanitizer was to change.

All figures are core-seconds on a busy machine, and good to about a tenth.

## The simulator under asan

A schedule took eight times as long as in the release build. Of 34 schedules' time, asan's library had 33%, the kernel 11%, and no function of halo more than 3%.
By callers, the keepers' leader had 8%, the reference 8%, and the queue of events 7%. Many tiny functions showed, such as `Vector::operator[]`: the checks for undefined behaviour
are added before inlining, and make them look large. Each call that stays also keeps its arguments in a poisoned frame.

| Option | Its own gain | |
| --- | --- | --- |
| Inlining up to 600, from 225, in `src` | Applied to three folders only, 27.3 s of user time fell to 23.7 for ten schedules. They compile 15% slower | Kept |
| Up to 1,500 | 23.4 s, and they compile 52% slower | Dropped |
| A heap of plain events, no copy of a listener for each message, a leader that copies no list while nothing changes, and a reference that reads its sort keys once | 11% of the release build's time: 31.8 s from 35.5 for the 34. They were not timed apart | Kept |
| Those two together, under asan | 27.1 and 29.1 s for the ten, from 31.6 and 34.1 | |
| Two frames of each allocation's stack in the unit tests, not 30 | 25.0 and 26.3 s for 14 tests of the cluster, from 27.6 and 28.5 | Kept. With none, as the simulator has, asan finds no leaks. A test that fails runs again to print whole stacks |
| Traps in place of the reports of undefined behaviour | 25.4 s from 27.3, and nothing beside inlining | Dropped: a failure would say less |
| The asan library of g++ 12, or of clang 16 | 7% and 5% | Dropped: a mixed toolchain for little |
| Huge pages for asan's heap | 10%, mostly page faults while the quarantine fills | Dropped. It needs a wrapper around a private function of asan, and maps memory where a wild pointer would have crashed |
| A quarantine of 2 MB | 7% | Only measured. It would find less |
| Never returning memory | 1% | Dropped |
| Keeping the reference's results between schedules | At most 8%, and few schedules share a scenario | Not tried |

The narrations of the 34 seeds are the same before and after, line for line, in both builds. So are the counts of all paths in 81 more schedules.
Seed 393 is not the same schedule with g++ as with clang++, and was not before. So replay a seed with the build in which it failed.

**A wrong guess:** that a few hot spots, or large buffers, would explain asan's factor. The profile is as flat as the release build's, and the simulator is only a fifth cheaper.

## Builds and lint

| Option | Its own gain | |
| --- | --- | --- |
| clang-tidy on each folder as one text | 925, from 5,200 | Kept. The files are pasted, not included, so that checks of the main file see them all. If that fails, each file is checked alone, and that verdict counts |
| Remembering what clang-tidy has passed | The rest, in a second run | Kept. The key has the program's version, its settings, the flags, and every included text with its comments |
| Twelve files of unit tests as one, in the clang++ builds | 60 for twelve of the cluster's, of which one alone takes 20 | Kept. Each file's unnamed namespace is given its name, so no private name had to change |
| Optimising the tests' own code less | 13.2 s to 12.1 with g++, and 20.5 to 18.2 under asan | Dropped. Parsing alone takes 8.7 and 6.1 |
| The release build by folders | Perhaps 2,000 | Not done. It is now the only place where each file is compiled alone, as `scripts/build` does for users. A missing `#include` would pass everywhere else |
| One build for asan and the fuzzers | About 2,000, but the counters slow all tests under asan by a third | Not done |
| Relative paths in ccache's keys | A clone in another folder finds what was compiled | Kept |
| One cache of models for all clones | | Not done. A model's key has the paths of halo's headers. The cache stays in `build/` |

## One scheduler

pytest was one job with 20 workers. It took no cores that came free, and did not know which tests are long.

| Option | | |
| --- | --- | --- |
| A process for each test | 3,400 starts of 0.6 s, and each fixture of a module made again for each test | Dropped |
| Workers that ask the scheduler for tests | Each collects all tests, for 5 s, and the scheduler needs a protocol | Not tried |
| Batches of one file, of about 45 s | About 680 starts with no history | Kept. Tests that share a fixture get batches of 150 s. A batch fails if a listed test did not run |

Jobs have one of two paces. Those of real time fill three quarters of the cores, by what each used last time, and count as at least three quarters of a core. They never wait for the others,
which run at a low priority and fill the machine to 1.2 times its cores, as before. The fuzzers count as real time, since they stop by the clock.

The design adds about 540 lines to `scripts` and `tests`, and 150 of tests for them. It deletes about 80.

## What it took

The first full run shared the machine with a load of up to 180, so its wall time says nothing. Real processes took 14,900 core-seconds, from 18,500, which is the gain of
cheaper builds of models. The four clang++ builds took 9,800, from 10,300: asan 4,500, tsan 1,800, fuzz 1,800 and plain 1,700. More inlining and more code took most of what joining the tests gave.

That whole run took 45,200 core-seconds, from 63,900; the tests under asan took 15,300 of them, from 24,300. On a quiet machine with empty caches, a fresh clone of 8795b7c8 then took 1,701 s, or 28.4 minutes, in one run.
That misses the aim of 25.
The next things to try are the 112 compilations of models in each build, which were the largest part of asan's, and huge pages for its heap.

**A wrong guess:** that `nice` decides who gives way. Where Linux groups processes by session, each process that a test starts in a session of its own weighs as much as all the builds together.
Beside other work they had 2 of 32 cores until the real processes had ended.
