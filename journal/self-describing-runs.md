# Runs that describe themselves

## The problem

No run or archive of 02fc94b opened at ae355da: "built for another version". Every reader loaded the stored plug-in to learn the
layout of the agents, so any change to `abi.hpp` orphaned every save. Going on was worse than reading. A plug-in of 1c83617 still
loaded, and miscomputed 84 of 200 agents with exit code 0. And since a run kept only checksums of its sources, and only in a local
folder, `--from` ran the old code after an edit without a word, and a batch job took a model with another `-D` for the same.

## Where the description goes

| Option | For | Against |
| --- | --- | --- |
| In the record | Readers need no blob | Sources are 28 kB for `cortex`, and megabytes with a table or a library of headers. The record holds 1 MB, and is rewritten at each save |
| Schema in the record, sources in an ELF section | Small | Two places. A later reader needs ELF to find the sources |
| A second blob | A damaged plug-in cannot take the schema with it | Submission, repair, the spare in a run's folder, "submit it again" and the archive all handle exactly one model blob, and would each be doubled |
| **After the plug-in, in the same blob** | No change to the record, to repair or to archives. `dlopen` and libelf ignore trailing bytes, so `model.so` is still a plug-in, and `halo compile` hands its sources on in the same way | The blob now depends on the parameters, so a lost one is restored only by a submission with the same ones. `strip` drops the sources |

The last was built. `model_hash` stays the hash of the plug-in alone, so a sweep's exports still agree in it.

Readers get a `Model` whose `World` is filled from the schema, and which has no rules. A separate type for readers would have been
cleaner, but the parcel, digest and table code all take a `World`, and are shared with the stepper.
The schema's enums have numbers of their own, mapped by tables, so that the C++ ones may change. A schema is checked as it is read,
since an offset outside its struct would be a wild read.

## Which files, and which options

The first thought was to parse `$HALO_CXX`. That is what missed a header behind a wrapper's `-isystem`, twice. Now the compiler is asked:

| Question | Asked by |
| --- | --- |
| Which files were read | Line markers with flag 1. Other markers may come from `#line` |
| Which folders are the system's | The search list, less the list under `-nostdinc`. Before, a folder was the user's if its name occurred in the command's text |
| Which macros and forced includes | `-dD` on an empty file: they appear under `<command-line>`, whoever added them |

That is four short runs of the compiler. `-f` options still come from the command's text, so one that a wrapper adds is not seen.
clang++ writes a path that is not ASCII in octal. ae355da silently left such a header out of its list; the test now has an umlaut.

To build again, the files are laid out under a folder of the cache, with the search folders mapped there. An `#include` of an absolute
path is rewritten in the copy. Then the same recording runs on the new build, and must give the stored files and macros. So whatever the
copy gets wrong ends in a refusal, and not in another model.

Not chosen: storing the preprocessed text, which holds the old `abi.hpp` and the old libstdc++; and flattening with `-fdirectives-only` or
`-frewrite-includes`, which differ between the compilers, and leave the user nothing to edit. Nor were the files of a CMake project
joined into one: a macro of one would reach into the next. Each is compiled by itself, as before.

What it costs, on a busy machine, ae355da against this:

| | Before | After |
| --- | --- | --- |
| `describe` of a small model that is in the cache, three times | 0.51, 0.53, 0.54 s | 0.55, 0.61, 0.44 s |
| `run` of one step, with a header of 10 MB of digits | 6.8 s | 8.0 s |
| Its `model.so` | 0.3 MB | 4.9 MB |
| `verify` of that run | 0.03 s | 0.07 s |

A blob holds 48 MB, so the sources and the plug-in together must compress to that.

## Going on in another release

A cluster's run could have gone on as a new run, `--from` the old. It would have lost its number, its history and its kept steps. So there is
one small request that names a new model blob. It needs no protocol: the collector spares all blobs of epoch 0, and nodes cache models
by run only after a successful load, which a plug-in of another release never has. If a repair of the record brings the old blob back,
the nodes refuse it, and the next `resume` replaces it again. Local runs use the same request.

"Results may differ" is said only with a reason: a counter that rises when a release changes an answer, another compiler, or other shipped
sources. A warning at every upgrade would soon be ignored. The first version of it fired for every CMake project, since g++ begins its
`--version` with the name by which it was called.

The test's other release is a copy of the program with another version in its bytes. That makes real folders, archives and clusters in
a second, where a second build would take minutes.

## One compiler

`self.normal() * self.random_direction()` draws in another order under clang++, and sites' modules set `$CXX`. So `$CXX` is ignored, and the
default is `g++`, and not `c++`, which may be either. A rebuild takes the family that built the model, if the machine has it.
