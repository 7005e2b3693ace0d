# A plain build for the reference

## The problem

The reference has its own search and its own grids, but it called the same compiled rules as a run. So it shared the
[skipped rounding](skipped-rounding.md), and confirmed wrong digests. After two more mistakes of that kind ([no-promises.md](no-promises.md)), we wanted
the reference to catch the next one by itself.

## The build

A model is compiled a second time: at `-O2`, with no vectoriser, for the first x86-64, with `errno`, and with no assumptions about aliasing or
overflow. `HALO_PLAIN_BUILD` removes the headers' `target` and `optimize` attributes and SLEEF's vector functions. The model's
own pragmas and `optimize` attributes are cut from the preprocessed text. The result is a shared object of its own, with hidden symbols, so the linker cannot give both builds one copy of an inline function.

`test_plain_build.py` builds a model as before that bug was known, with the SLP vectoriser and with the probe cut out. At `1c83617`, the reference gave
the wrong digest, and `verify --sample` passed. Now the reference gives the right one, and `check` and `verify --sample` fail.

Both builds come from one front end, so its mistakes are still shared: [signed-zeros.md](signed-zeros.md) has one. Only the second compiler of `halo check` finds those.
A function's own `target` attribute is in both builds, since its intrinsics would not compile without. We believed that it could not loosen arithmetic, but `fpmath=387` does.

**At first a model could still loosen both builds**, and the reference then confirmed its digest: with an `optimize("fast-math")` attribute, or, under CMake, with a pragma or
one file's flags. No flag of g++ turns those off, and a macro named `optimize` would also rename a user's functions. So a small scanner finds the
attributes, and `halo_add_model` compiles the plain build through `halo compile-plainly`, which preprocesses, cuts, and gives its own flags last. Where halo
compiles the source, it refuses the settings that it knows to be loose, since the run would differ from the reference.

## Checking what was built

A review then found [seven more routes](fault-test-review.md#routes-into-the-plain-build) to a wrong digest that the reference confirmed. Three were mistakes of the scanner, which are mended.
But a longer list of spellings would not have ended the matter: `target("no-sse2")` also moves doubles to the x87, and a string can be split or escaped. So halo now looks at results.

| Check | What it ends | Why in this way |
| --- | --- | --- |
| The plain build's assembly has no `ldmxcsr`, `stmxcsr`, `fxrstor`, `xrstor`, `rcp…` or `rsqrt…` | Intrinsics that set the mode, even if they restore it, and approximations | The builtins' names are in every text that includes `<xmmintrin.h>`, used or not. `fldcw` is allowed, since converting a `long double` needs it |
| If it has x87 arithmetic, it is compiled again with `-mlong-double-128`, and must then have none | Doubles on the x87, by any attribute, pragma or flag | `long double` stays allowed, and its instructions are the same. With that flag it is computed in software. Other models pay nothing |
| g++'s dump of the plain build shows no function with `optimize` | The scanner's next miss, which becomes a refusal | The compiler itself says what it understood. clang++ 14 has no such attribute, and its pragmas rest on the scanner alone |
| The SSE and x87 control words are the default after each call into a model | A mode left changed by anything, also in a library or a plug-in built by hand | It would otherwise affect whatever the thread ran next. The mode is then reset, since a node goes on to other runs |

The plain build also gets `-mfpmath=sse` last. halo links the very assembly that it inspected. Under CMake each file is compiled once more for it, so that the project's own command still makes the object.
On a busy machine, three first builds of the starter took 3.6-4.4 s, against 4.0 s before, and 9.6-11.6 s of CPU time, against 10.0-10.5 s. The check of the mode reads two registers twice in each call; we did not measure it.

**What halo still cannot see:** inline assembly, apart from instructions that are laid out as a compiler would; the code of a linked library; a mode that either of those sets and restores between two checks.
Flags such as `-fsingle-precision-constant` [are now refused](bugs/flags-that-loosen-the-reference.md). Only the plain build is inspected, so code under `#ifndef HALO_PLAIN_BUILD` is left to `halo check`.
Instructions are inspected only on x86-64. The check of the mode has a form for AArch64, which we have not run.

## How it travels

These were settled by argument.

| Option | |
| --- | --- |
| A second file | The protocol, the record, repair, deletion, archives and packages would each have to know of it |
| Compile it when it is needed | The source does not travel, and a login node may have no compiler |
| Append it to the plug-in | `strip` and `patchelf` rewrite the file's end |
| **A section of the plug-in that is never loaded** | Chosen. Nothing that stores or sends a model changes, and older plug-ins simply lack it |

halo links the section in with `.incbin`, since the packages bring an assembler and no `objcopy`. CMake uses `objcopy`, which no compiler cache can get wrong.
The packager takes each plain build out, lowers its versions of glibc, and puts it back.

## What it costs

On a busy machine, against `1c83617`:

| | Before | After |
| --- | --- | --- |
| First build of the starter model, three times: wall time | 3.9-4.1 s | 4.0-4.3 s |
| The same: CPU time, in two processes and now in four | 5.3-5.6 s | 9.6-10.0 s |
| From the cache | 0.17-0.24 s | 0.21-0.23 s |
| `cortex.so`, which goes to every node | 289 kB | 428 kB |
| `halo reference` of the demo's `cortex`, 700 steps, both on one core | 20.9 s | 21.4 s |
| Of `spheres`, side 36, 60 steps | 2.85 s | 3.00 s |

So a first build is slower on a machine with fewer than three cores.

**At first the demo's reference took 27 s instead of 19**, and the time went in its own search, which had not changed. We blamed the layout of its branches, and
hints for those gained nothing. The same program was quick with the old plug-in. Debian's xxHash leaves the upper halves of the vector registers in use, as `xgetbv` showed,
which slows all scalar arithmetic after it. The old plug-in's probes had happened to clear them, and the plain build has no such instruction. `checksum` now clears them.

Since [W1](bugs/w1-no-vectoriser.md) the fast build too has no vectoriser, no further instructions and none of the source's settings.
