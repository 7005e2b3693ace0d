# Files as people have them

**The problem.** No file of PhysiCell, Xenium, QuPath or NeuroMorpho went in as it was. Tabs, semicolons and gzip were refused, and nothing could rename a column or move the origin.

## The separator

| Option | |
| --- | --- |
| A library that detects it | A search of Debian 12 for CSV libraries in C or C++ gave libcsv and fccp, and neither does |
| Count candidates in the first lines | A heuristic of our own, which a title or a text column misleads |
| Only `--separator` | Refuses files that leave no doubt |
| **Comma, semicolon and tab each end a cell, and a file may use only one** | Chosen |

The rule is a fixed grammar, so nothing is guessed. Its second half matters: without it, `1,5` under `x;y` would be two values. Its price is that a file of commas whose notes hold an unquoted semicolon needs `--separator`.
So does one that has tabs beside its commas, which 0.1.0 took for spaces.
libcsv has one delimiter, but lets its caller say which bytes end a record, and tells which one did. So it still does all the parsing. zlib reads plain and compressed files with one call.

A decimal comma needs `--decimal-comma`, since `1,100` may be either. With that option a number with a point is refused, for the same reason.

## Columns

Unknown columns are still refused by default, since a misspelt one would leave a field at its default. `--ignore-unknown` does not cover the target of a `--rename`, for the same reason.
The options enter the import's hash. Otherwise `--reuse` and a batch job would take a file with another `--origin` for the same run.

A position beyond a periodic wall is wrapped only within 0.1% of the world. To wrap all would hide a wrong unit.

## SWC

Options alone cannot do it. The neurite library needs links in both directions, no more than two daughters, and segments shorter than the world's radius. So `halosim.read_swc` builds those.

## What was tried

Two small files, one of agents and one of doses, were written again in 65 and 64 ways, as spreadsheets and people save them. 28 and 29 gave the clean file's result, and none was misread.
The rest were refused, with the line or row and the cause, but for the file with no rows, which is empty. Of the refused, only one had the same content in an ordinary form: agents with a column of remarks, which need `--ignore`.

Two million agents, on a loaded machine, one run each, in core-seconds:

| | Before | After |
| --- | ---: | ---: |
| `halo run --import`, commas | 3.8 | 4.3 |
| The same with semicolons and `--origin` | refused | 4.4 |
| From a DataFrame | 3.3 | 2.4 |

The last row's code did not change, so it shows the noise.
