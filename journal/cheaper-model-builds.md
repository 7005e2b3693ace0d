# A cheaper build of models

## The problem

A model of 40 lines took 15 to 17 core-seconds, for users after each edit, and for the tests some thousand times. A review found 79% of a case's time in g++.
A wrapper that timed each call of the compiler showed four passes of 3.1 to 3.9 s: the fast build, the plain build, the probe for impure calls, and the probe for [a lost `0.0 - n`](signed-zeros.md).
An empty file that includes `halo.hpp` took 2.8 of the 2.9 s that the README's model took to parse. And a copy of a file in another folder was compiled again in full.

## Figures

Processor seconds, user and system, of `halo compile` with g++ 12. The machine had 32 cores and a load of 25 to 40, so figures vary by a tenth. Where there are three, the two versions took turns.

| Model | 0.3.0 | Empty cache | Second build, which precompiles | Warm headers | A copy elsewhere | Unchanged, before and after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The README's, 34 lines | 15.7, 15.4, 15.2 | 12.6 | 27.4 | **7.7, 7.2, 7.6** | 0.9 | 1.0, 0.7 |
| That of `halo new`, 60 lines, not tuned on | 16.7, 18.3, 17.8 | 14.8 | 29.2 | 9.6, 9.4, 7.9 | 1.0 | 0.9, 0.5 |
| `spheroid` | 31.3, 33.3, 31.8 | 32.3 | 50.5 | 20.8, 22.6, 22.1 | 1.9 | 1.5, 1.0 |
| `cortex` | 33.5, 35.4, 37.1 | 34.0 | 49.2 | 28.2, 26.4, 22.6 | 28.1 | 1.6, 1.3 |

The aim of 8 s is met with warm headers, narrowly, and not with an empty cache. For all four, the plug-in has the same bytes with precompiled headers as without, and the digest is that of 0.3.0.

## What each change gains

**Fewer headers: 3 s of 15.5, and nothing for a model on lanes,** whose Highway needs them. Random123 includes `<x86intrin.h>`, 63,000 of the 162,000 lines, and uses none of it for Philox.
The obvious `-DR123_USE_SSE=0` would have changed bits: SSE2's header brings `<stdlib.h>`, and without that an unqualified `abs(-0.5)` takes an `int`. So SSE2's headers stay, and a test guards `abs`.

**Precompiled headers: 5 s more, and 10 s on lanes.** halo rewrites and checks the preprocessed text, so it precompiles that text, up to the end of halo's headers, and gives g++ the rest with `#pragma GCC pch_preprocess`.
The key is that text, the command, the compiler's version and halo's own part. No macro, flag or edit can then make it stale, and the compiler sees the same tokens in the same order.

- Each pass needs a file of its own, since the front end folds by its flags. That is 400 to 500 MB for a model, and each takes 3.5 s longer than to read the headers.
- That cost is won back after three builds. So headers are precompiled when they come for the second time, and a container that builds one model pays nothing. At first sight, an empty cache would cost 27 s.
- Nothing that was used in the last hour is deleted for room. With a plain LRU, six sets that take turns would each be built anew.
- A process that finds another at it builds without. Any failure is tried again on the whole text, so a damaged file costs only time, and errors read as before.
- The probe for zeros reads g++'s dump, which omits precompiled functions. So the dump of the headers is kept beside them.

**One compilation for one text: 0.9 s for a copy.** Crash reports and debuggers need the real path in the line tables. So the compiler writes a stand-in for the folder, the cache keeps the assembly, and each copy puts its own folder in and links.
The key has the text with that stand-in in its line markers, so an include that differs gives another key. To map paths as a crash is reported would have needed the folder wherever a plug-in or its plain build is loaded.
A model is not shared if the compiler can compute with its path, or if the path shows in the assembly. `cortex` is such a one, since `when` keeps its file's name.

**Keys** cover a checksum of `src/model`, which CMake takes, and the bytes of the plug-in for g++. The program's build id would have been simpler, but changes with every edit of the engine.

## What failed

**Joining the two probes** would save 0.8 s with warm headers and 1.9 s without, but weakens one of them. At `-O0`, g++ does not fold `none() - n` for a `constexpr` function, so the lost zero is missed.
At `-O1` it folds `std::exp(1.0f)` in spite of `-fno-builtin-expf`, so the impure call is missed. We tried both. They also read different texts, the fast and the plain one.

**At first the models on lanes gained nothing,** and waited 9 s longer. g++ 12 forgets `#pragma GCC diagnostic` in a precompiled header, so Highway gave 63 warnings, and any warning made halo compile the whole text again.
It now drops a warning that passes through a header which turns that warning off. That goes by the file and not by the line, so a true warning of that kind in that file would be dropped too. Other warnings still cost a second pass.

**No gain beyond the noise** came from a larger heap for g++'s collector, from huge pages for its `malloc`, or from leaving out the plain build's dump.

## What is left

Of the 7.5 s, the two builds take 4.3, the probes 2.2, preprocessing and linking 0.7, and halo itself 0.4. In each pass, 0.6 s goes on templates that halo's inline functions use: g++ instantiates them only at the end of the file, so no precompiled header holds them.
Moving the functions that only `setup` calls out of the headers would shorten all four passes. clang++, and CMake projects, get no precompiled headers.

**Lines.** About 500 are added.

**Tests.** `test_model_cache.py` compares bytes and messages with those of an empty cache.

**On a quiet machine,** in turn, with the precompiled headers already made, the model of 40 lines took 14.37, 14.48 and 14.45 core-seconds with 0.3.0, and 6.88, 6.90 and 6.58 after these changes.
