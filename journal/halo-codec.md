# How ghosts are encoded

*The figures were recorded in b0797be, 7dc1841, 0025fbb and 27e2b36, and none is of later code.*

**Problem.** On the one-core test machines a byte sent and received costs 4 to 7 ns of the core that also
steps the agents. A region of `spheres` has about 100,000 ghosts, so whole agents (256 bytes) would cost as
much as the step, and even the visible fields (32 bytes) about an eighth of it.

**Choice.** `src/exchange/delta.cpp`: each ghost keeps its row from step to step; the difference of each 32-bit
column is bit-packed in groups of 32 rows, and added to the receiver's table in place. No prediction.

## What was compared

`experiments/halo_codecs.cpp` (its first lines say how to build and run it) steps the rules of `spheres` for
100 steps, then ships the border of the next 40: 99,925 ghosts a step in 150 tables, every result checked.
The tables do not fit the second-level cache, as in a real step. One thread of an EPYC that others were
using; the same program varied by a factor of two from run to run, so trust bytes and ratios.

| Way | Bytes a ghost | Encode, ns | Decode, ns | Bytes with ten times the noise |
| --- | --- | --- | --- | --- |
| Whole agents, one by one | 256 | 22.8 | 50.2 | 256 |
| Visible fields, raw, in place | 32 | 0.8 | 0 | 32 |
| XOR with last step, LZ4 | 13.86 | 51.3 | 14.6 | 15.34 |
| **Bit-packed differences** | **6.05** | 5.9 | 3.0 | 8.85 |
| The same, with prediction | 6.39 | 16.1 | 11.6 | 9.22 |

- **Whole agents** is the naive way: copy each into a stream, and make an object of each on arrival.
- **XOR and LZ4** cannot see that a coordinate moved only a little: the low two bytes are noise, and a carry
  spoils the third. It is more than twice as large and several times as slow.
- **Prediction** (expect each ghost to move as it last did) makes `spheres` *larger*. Its moves are mostly
  fresh noise, and the difference of two noises is wider than one. It also needs a second old table. It would
  pay only for agents that keep their speed and direction.
- Fifteen bits on three axes is 5.6 bytes, which is the floor for a fixed width. The rest is headers (0.16),
  ghosts that came or changed rows, and groups in which one agent was pushed hard enough to need 16 bits.

Between two real one-core machines, with 60,000-byte packets, each sending its border and taking in the other's.
Milliseconds a step, on one side and on the other. The network's CPU is the process's own: the machines' tunnel runs on
the same core and is not in it, which is why the wall time is the figure to read.

| Way | Encode + decode | Network CPU | Network wall |
| --- | --- | --- | --- |
| Whole agents, one by one | 13.73, 12.62 | 13.40, 11.48 | 573, 576 |
| Visible fields, raw, in place | 0.26, 0.17 | 1.31, 1.08 | 63.2, 63.5 |
| XOR with last step, LZ4 | 5.91, 5.74 | 0.66, 0.60 | 29.3, 29.6 |
| **Bit-packed differences** | 1.42, 1.31 | 0.38, 0.34 | **13.6, 13.8** |
| The same, with prediction | 3.31, 2.90 | 0.40, 0.35 | 13.7, 14.5 |

With 1,500-byte packets, on two other machines. These were faster, as the first column shows, so compare the rows
and not the two tables. The order is the same.

| Way | Encode + decode | Network CPU | Network wall |
| --- | --- | --- | --- |
| Whole agents, one by one | 7.76, 8.17 | 18.32, 19.29 | 313, 310 |
| Visible fields, raw, in place | 0.15, 0.13 | 2.10, 2.30 | 38.9, 38.8 |
| XOR with last step, LZ4 | 2.98, 3.66 | 0.87, 0.90 | 18.0, 15.9 |
| **Bit-packed differences** | 0.51, 0.66 | 0.41, 0.46 | **8.1, 7.9** |
| The same, with prediction | 1.58, 1.70 | 0.52, 0.47 | 8.5, 7.7 |

In whole runs of `spheres` on 8 to 216 such machines, a ghost cost 6.9 to 7.2 bytes, with framing and migrants. Finding
the border, encoding and decoding took 2.7 to 3.7 ms of a step of 124 to 223 ms. With all 256 bytes visible it was 13.6
bytes, and 9 to 10 ms ([earlier-clusters.md](earlier-clusters.md)).

## Inside the codec

- **Eight columns at a time.** Subtracting and finding widths treats a row as vectors of eight words, so
  nothing is transposed and a column that does not change costs one bit in 32 rows. Packing is scalar, with one
  function for each width. AVX2 is chosen at run time; the bytes are the same without it.
- **One mechanism for two problems.** A periodic wrap makes one difference in a group huge, and a mostly resting
  tissue makes most differences zero. Both are "outliers": a mask of rows, sent whole, beside a narrow or empty
  packed column. A vector count of small differences decides whether to look for them at all.
- **A new id replaces the row**, in place of making outliers in all eight columns.
- **binary64 needs no case of its own.** Its low word is noise and its high word changes a little.
- The unit tests hold it to: under 6 bytes a row for moves like those of `spheres`; one byte for 32 unchanged
  rows; at most 8 bytes more for a wrap; under 1.01 times raw when every byte changes.

## What did not work

The aim was 5 ns a ghost for both ends. With tables in the cache the best run took 3.5 + 1.8 ns; with the real
working set, 6.0 to 12.7 ns in all, depending on the neighbours' load. A profile put the largest share of the encoder's time on
the first touch of the two tables, so I expected prefetching to close the gap. Five runs each, side by side:

| Prefetch | Encode + decode, ns a ghost |
| --- | --- |
| None | 6.0, 8.7, 9.4, 9.6, 12.7 |
| Two groups ahead, in bursts | 6.5, 7.3, 8.0, 8.8, 9.6 |
| 2 KB ahead, row by row, encoder only | 5.6, 7.5, 7.9, 9.5, 9.7 |

That is within the noise, and the bursts were slower on tables in the cache, so the code has none.
