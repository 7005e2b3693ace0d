# Compiling a rule's trace to machine code

**The problem.** Of the 450 instructions of an update of `cortex`, 233 were the segments' rule on lanes, and only 63 of those were its arithmetic. The rest moved fields by tables.
A hand-made stepper takes 130. [Tuning the tables](movers.md) reached 205, and there it stopped: a mover that serves any model spends half of its instructions on finding out what to do.

## Options

| Option | Instructions | |
| --- | ---: | --- |
| Tuned tables | 205 | **Chosen** |
| Links followed by templates in the plug-in | about 185 | Not built. It needs the tables too, for wide kinds and for ids |
| All fields in a local struct, and the compiler drops the unused | about 130 | Not built. One loop that is not unrolled, as over the layers of `cortex`, keeps the whole struct in memory and loads all of it |
| Trace when the model is built, and compile its movers from that | about 140 | Not built. It is a third pass, after the plain build and not beside it, and other parameters still need the tables |
| **Trace when the model is loaded, and emit machine code** | 121 | Built, on the branch `lanes-compiled`. Not merged |

The figures with "about" are estimates. Ours for the two that were built were 165 and 98, so these are probably too low as well.

## How it works

The plug-in only runs its rule on symbols, and holds no vector code. The engine turns the trace into instructions, with the loads, the links and the stores, drops what is repeated or unused, and emits one loop for AVX2 or AVX-512 through Xbyak.

- A `when` becomes masked assignments that can be skipped. Registers are given out as if it always ran, and skipping takes a detour that moves the vectors to where it would have left them.
- Computations sink to their first use. So a hot word is loaded, changed and stored at the end, when it is known which lanes have left.
- Constants are data, so a rule that reads the clock is compiled again only if its operations change.

It passes `test_lanes.py`, and 1,080 random rules equal the reference. It was not run under the sanitizers, which cannot see into its code, and it lacks the later fixes in [unsequenced-operands.md](bugs/unsequenced-operands.md).

## What it gains

Seconds on a quiet Zen 3 with AVX2, in turn with 2a723ab8, with equal digests. The candidate also had a faster allocator, so a little of the gain is not its own.

| | Tables | Compiled | Speed, by medians |
| --- | --- | --- | ---: |
| `cortex`, scale 0.25, one core | 11.2, 9.6, 10.4 | 9.1, 8.9, 9.5 | 1.14 |
| `cortex`, scale 9.6, 32 threads | 26.2, 24.5, 26.3 | 24.1, 24.7, 23.4 | 1.09 |
| `network` | 13.3, 11.6, 11.9 | 10.5, 10.9, 10.7 | 1.11 |
| `clustering` | 9.9, 9.9, 10.1 | 9.1, 9.0, 8.9 | 1.10 |
| `spheres` | 9.6, 8.6, 9.4 | 9.3, 9.0, 9.2 | 1.03 |

**A wrong guess:** we expected half the instructions to take half the time. The compiled code of rules and terms still took 26 ns an update on one core, and 58 on 32 threads, against about 35 and 70.
We did not find out why, since that machine has no counters. Eight lanes in long dependent chains, and reads at the ends of links, are our suspects. [It was partly those reads](links-in-order.md).

| Left out, on one core | Seconds |
| --- | --- |
| Nothing | 9.1, 8.9, 9.5 |
| Prefetches of the ends of far links | 9.6, 10.0, 10.5 |
| Those of the hot words | 9.8, 9.0, 9.7 |
| Those of the visible rows that are written | 9.2, 9.2, 8.8 |
| Taking the first two far links without a branch | 9.1, 9.0, 8.8 |

## Why it was not merged

It replaces Highway's vectors with a compiler of our own, register allocator included, in a program whose point is the right bits. Over the tuned tables it gained 5 to 7% on a busy Zen 5, on small pages.
It stands as a measure of what specialised movers can give, by any of the routes above.
