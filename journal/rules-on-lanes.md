# Rules on lanes, written once

## The problem

The segments' rule was 44% of a step of `cortex`, at about 560 instructions an agent, and [no compiler may vectorise it](bugs/w1-no-vectoriser.md). A stand-alone stepper ran it on 16 lanes in 16 to 22 ns,
but its columns were laid out by hand, it was for AVX-512 only, and a plain variable that changed under a mask gave a wrong answer in silence. So had [an earlier attempt at terms](terms-on-lanes.md).
Compiling a model was not to take more than 1.5 times as long.

## How one text becomes vector code

| Option | |
| --- | --- |
| Compile the source again for each instruction set | The linker may keep an AVX copy of an inline function for plain code, or else each copy has its own globals. Not built |
| Record the rule's operations, and interpret them on columns | It costs no compile time, and would serve Arm. We estimated 9 ns of arithmetic on AVX2, against 4. Not built |
| **One translation unit. The operations have Highway's target attributes, and one function inlines the whole rule** | Chosen |

Numbers on lanes have a copy constructor of their own, so they are passed in memory, and code that was not inlined is slow but right. clang++ 14 inlines only one level for `flatten`; we did not time its builds.
**A trap:** with `always_inline` on any function in between, g++ 12 stops flattening there, with no word, and every operation stays a call.

An assignment must know the mask. A model may have no `thread_local`, and a pointer in each number would double a field. So a function that is declared `const` gives the thread's frame, and the compiler tracks the mask through it.

## How the columns are found

The same template is also compiled for *symbols*. A run on those records which fields are read and written. The engine, and not the plug-in, then moves them between columns and 64-byte cells, by tables.

| Option | |
| --- | --- |
| The modeller declares hot and cold fields | One more list to get wrong |
| Load every field into a local struct, and let the compiler drop the rest | One loop that is not unrolled, or `words[step % 56]`, would load them all. Not built |
| **Trace, and move by tables in the engine** | Chosen. It has no such cliff, and keeps the movers out of each model's compilation. It costs instructions: see below |

A segment gets 20 hot words, 92 cold bytes and 3 link words. Visible fields stay rows of the model's own struct, so that plain rules, terms and the codec see no difference. That copies the 16 bytes of `neuron` in each step, which
the stand-alone stepper did not: a seventh of the traffic, by our count.

## Silent differences

| Mistake | What stops it |
| --- | --- |
| `if`, a cast or `std::exp` on lanes; a real number assigned to an integer | A `static_assert` that says what to write |
| `a && self.chance(p)`, which draws for all lanes but only for some single agents | `&&` and `\|\|` do not compile. We found no test on symbols that refused only the wrong uses |
| Integer division by zero, a bad pair sum, a broken link, an exception | The lane leaves, and the plain rule decides |
| **A plain variable that changes under a mask** | The trace. Lanes can branch only at `when`, so the rule is run with every set of bodies skipped, and the operations outside them must hash alike |
| Code that asks for a number's type; two draws in one expression; a compiler's bug | Only the sampled check, [which was not enough](bugs/unsequenced-operands.md) |

We first meant to prove a rule again only if the trace that enters all bodies had changed. But `float dose = fired ? 5 : 0; when(resistant, dose = 0)` has the same such trace before and after it fires. So a rule that reads the clock is proved in each step.

The sample is taken for each body and not for each agent, so a body that one agent in 10,000 enters is checked the first time. **It caught the first bug of the movers** (visible fields were read from offset 0), and in the test of edge values,
[g++'s own mistake](signed-zeros.md) in the *plain* form of `0.0 - n`, since halo's own models are not rewritten for it.

## Instructions

For a segment, with AVX2, by callgrind. The stand-alone stepper had about 130.

| | First version | Now |
| --- | ---: | ---: |
| The rule | 110 | 68 |
| Following links | 101 | 75 |
| Loading, with prefetches | 71 | 64 |
| Storing | 51 | 38 |
| The rest | about 55 | 26 |

**Wrong guess:** we expected tables to add 30 instructions, and they add over 100. The rule itself fell when a mask became one variable shift: Highway's `LoadMaskBits` takes six instructions on AVX2, and g++ repeated them for each vector.

## Prefetching

A block's pages are not side by side, so asking for the bytes ahead fetched other blocks' agents. A batch now names the next. The rule's time in ns a segment, at scale 0.6, with the variants taking turns step by step in one run, on a machine under a load of 60 to 90:

| | AVX-512 | AVX2 |
| --- | ---: | ---: |
| **All prefetches** | **33.9** | **41.6** |
| Without the hot words | 44.4 | 51.1 |
| Without the visible fields that are read; that are written | 42.3; 39.3 | 50.1; 46.4 |
| Without the ends of links | 41.7 | 51.8 |
| Without all of those | 58.3 | 70.0 |

By itself, on contiguous slots in a quieter minute, an earlier version took 22 and 29 ns. Reading a whole block's visible fields in order before its step gained nothing for `cortex`, and 4% for its released source. We left it out.

## What each change gains

Processor ns an update, of the whole engine on one thread, seed 811, in three trials, with equal digests. The variants of a trial shared one core, and the machine's memory was saturated by other work, which flatters whatever moves fewer bytes.
**We have no figures from a quiet machine.**

| `cortex`, scale 0.25, 1,000 steps | | Worth |
| --- | --- | ---: |
| **As shipped** | **77, 78, 78** | |
| With AVX2 | 86, 85, 86 | |
| With a plain rule | 126, 128, 137 | 1.67 |
| With no extents | 90, 89, 91 | 1.16 |
| With no subpopulation | 88, 88, 90 | 1.14 |
| With plain terms | 87, 87, 87 | 1.12 |
| Its released source | 146, 150, 155 | 1.94 |
| That source, on the stepper before slots | 112, 111, 117 | |

| | Before slots | Its earlier source | As shipped |
| --- | --- | --- | --- |
| `spheres`, side 48: the term and the rule | 95, 99, 100 | 106, 111, 114 | 72, 75, 72 |
| `network`, 800 neurons: the rule | 121, 105, 113 | 142, 124, 131 | 87, 82, 85 |
| `clustering`: the term | 312, 384, 406 | 351, 425, 430 | 261, 294, 320 |
| `spheroid`: the library's term | 244, 272, 248 | | 165, 170, 163 |

So unchanged sources were slower on slots. One cause was found after these runs: with `-ftrivial-auto-var-init`, g++ 12 cleared 152 bytes for each agent's `Self` although it kept all of them in registers. Without that, the earlier sources take 0.89 to 0.94 (`spheres`), 1.02 to 1.07 (`network`) and 1.08 to 1.14 (`clustering`) of their time before slots.

## Compile time

The first version took 1.8 to 2 times as long. Compiling for size what runs only in `setup`, the trace among it, and keeping the bodies of `rarely` out of line, brought `halo compile` to these multiples of its earlier time, in two trials:

| | `cortex` | `spheres` | `spheroid` | `network` |
| --- | --- | --- | --- | --- |
| Wall | 1.15, 1.12 | 1.36, 1.31 | 1.14, 1.19 | 1.15, 0.98 |
| Processor | 1.22, 1.19 | 1.36, 1.31 | 1.24, 1.20 | 1.15, 1.12 |

Highway would include `<math.h>`, which turns a model's `sqrt(a_float)` from a `double` into a `float`, and only in the fast build. `HWY_NO_LIBCXX` prevents that.

## What remains

- The movers take twice the instructions of code that is written for one kind: see [movers.md](movers.md) and [compiled-traces.md](compiled-traces.md).
- Grids are read lane by lane, so the rule of `clustering` stays plain. So do the rules of the cell library, which are mostly `exp` and `cbrt`.
