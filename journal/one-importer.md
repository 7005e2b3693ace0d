# One set of rules for files and for Python

**The problem.** `halosim` put a DataFrame's columns together into fields, without knowing the model. So it took `area.1`, which is pandas's name for a repeated column, for `area`,
gave a missing `z` the value 0 in a deep world, and passed on the -9999 under a mask. The same table as CSV was refused.

| Option | |
| --- | --- |
| Mend each in Python | It would need the schema, and the rules would be there twice |
| Python writes CSV | One reader, but every number goes through text. Not timed |
| A dataset of masks beside each field | A third way to say "left out" |
| **Python writes each column as it is, and the HDF5 reader takes CSV's columns** | Chosen |

`import/columns` has the rules, and both readers use it. A column of text, or with gaps, goes as strings, with an empty one for a gap. Floating-point numbers
for a whole-number field go the way of CSV's text too, so `2.0**60` is refused in both, with its row. A masked voxel is NaN, which both formats now take for "not given".

Processor seconds for a million agents with one link each, three runs, with both versions running side by side on a busy machine:

| | ae355da | Now |
| --- | --- | --- |
| Import a user's CSV, with links as numbers | 1.28, 1.34, 1.34 | 1.84, 1.71, 1.79 |
| Import an export's CSV | 3.04, 2.83, 2.72 | 2.33, 2.06, 2.12 |
| Import an export's HDF5 | 1.39, 1.50, 1.26 | 1.56, 1.36, 1.30 |
| Export CSV | 0.68, 0.68, 0.66 | 0.66, 0.72, 0.66 |
| A user's frame | 1.00, 1.01, 0.96 | 1.16, 1.07, 1.31 |
| A frame with ids as text | 1.07, 0.96, 0.94 | 1.60, 1.60, 1.25 |
| `Run.agents` | 1.40, 1.49, 1.64 | 2.49, 2.25, 1.39 |

Each takes 0.02 to 0.05 s for a thousand agents, in both. Links that are numbers are now checked, and text ids are parsed by the importer. An export's CSV is read once less,
since the salt is taken in the pass for the digest.

**Files as people save them.** 153 variants of three small files (other line ends, encodings, headers, spellings of numbers) gave no wrong state. Capitals, a leading plus, `NA`, empty rows, row numbers and CR
are now read. Ignoring row numbers opened a hole of its own: links that meant them would have been off by one. That is refused.
That rule and the one on [lost NaN](ids-as-text.md) were first written into the CSV reader alone. So a frame after `convert_dtypes()` or `dtype=str` got the default for each NaN, and one with
`Unnamed: 0` got its links off by one, with no error. The readers now only note how a row was spelt, and `IdCheck` judges it for both.
Semicolons and tabs are refused by name: libcsv does not detect a separator, and halo writes no detection of its own.
