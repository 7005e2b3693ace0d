# Tables and images as parameters

**The problem.** A dose table or a mask had to be compiled into the model. Each schedule was a build of 5 s or more, a mask of 256³ passed 10 GB in the compiler,
and C++ misread some tables ([included-data.md](included-data.md)). Cells knew no obstacles.

## Where the bytes live

| Option | |
| --- | --- |
| A path that each node reads | The file may change or go, and a resumed run would then give other bits |
| In the run's settings | Those are in the metadata, which holds 1 MB for all runs |
| A blob for each, listed in the metadata | No limit on size, but placement, repair, drains, archives, `verify` and the supply of nodes would each need a new case |
| **In the stored model's description, with a hash as the setting** | Chosen |

The choice needed no change in `cluster/` or `checkpoint/`. The model's blob already goes to every node, folder and archive. Reuse, repeated submissions, batch jobs and the checks of a branch
already compare settings, and so now compare contents. The price is the blob's limit of 48 MiB, after compression, and that every node holds the whole image.

The hash is of the values, not of the file. Otherwise a table that a spreadsheet had saved again would be another run, and a DataFrame would never equal its CSV file.
It is taken before the model is known, so an edit of a column that the model ignores does make another run. That errs on the safe side.
An array gets the narrowest type that loses nothing: NumPy's default `int64` would make a mask of 512³ take 1 GiB on each node.

## What the model sees

Rows are the model's own structs, and each column is bound like a single parameter, so ranges, flags and enums by name came with no new code.
A table with `row["dose"]` would have found a misspelt name only when a rule ran.

An image always fills the world. A first design let the model place it in a box. But a cell could then leave the box through a closed wall, slide outside it, and be put back inside an obstacle;
and periodic walls needed to be told apart. The engine knows the walls, so it tells the image. `slide` sweeps a small square and stops 1/32 of a voxel short, since a fixed-point position is rounded on all three axes.

## Figures

`halo describe` of a built plug-in, which reads, hashes, compresses, unpacks and binds. One run each, on a machine with a load of about 25 on 32 cores.

| Value | Seconds | Stored, with the plug-in |
| --- | ---: | ---: |
| None | 0.030 | |
| A table of one row | 0.032 | |
| A table of a million rows | 0.56 | |
| A smooth mask of 512³ | 0.47 | 1.5 MB |
| The same in Fortran's order | 0.54 | |
| Random bits, 512³ | 0.92 | 25 MB |
| Random `float32`, 232³ | | 45 MB |
| Random `float32`, 256³ | | refused: 58 MiB |

To build the same model took 4.7 s. To find it in the cache takes 0.36 s, with or without a table, since its source is preprocessed; a loop should use the built plug-in.
Five nodes with the blob of 25 MB lost their coordinator, made one recovery, and ended with the reference's digests.

The header of a `.npy` file is read with three regular expressions. Debian has no library for only that format.

## A gap in a table of one column

The reader passes over blank lines, and with one column an empty cell is such a line. So the values 1, NaN, 3 reached the model as 1, 3, with exit code 0, and every later step got the next one's value.
A blank line above a value is now refused in such a table. Python writes NaN as `NA`, so that no row of a DataFrame is blank, however many columns it has. Blank lines at a file's end are still passed over.
