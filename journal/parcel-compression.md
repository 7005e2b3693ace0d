# A saved agent in 67 bytes

*The figures were recorded in 3a68d03, and none is of later code.*

**The problem.** On rented machines of one core, a byte that is sent costs 13 ns of that core. An agent of `cortex` has 243 bytes, of which
LZ4 left about 150, and saves were a tenth of the main job. A third of those bytes are ids. The aim was 100 bytes, for any model, with no help from its author.

At that price a bit is worth 1.6 ns, so a few nanoseconds for each word are well spent if they spare a few bits. [Earlier trials](save-path.md) had found that
shuffling bytes or words makes LZ4 worse. So the redundancy had to be named, and not left to a general compressor.

**What was built** is in [docs/parcel-compression.md](../docs/chunk-compression.md). Ids become small numbers, each column of 32-bit words gets the best of six
predictors on a sample of 64 rows, and the width of each error gets a Huffman code. Of the schema it needs only where the ids and the padding are.

## What each part gives

`cortex` at scale 1.6 and step 1,000: 1,595,091 agents in 131 blocks. [parcel_compression.cpp](experiments/parcel_compression.cpp), with
[save_options.patch](experiments/save_options.patch) to leave predictors out. Times are of the processor, on a busy Zen 5, and vary by a fifth.

| | Bytes an agent | ns to write | ns to read |
| --- | ---: | ---: | ---: |
| Plain | 243 | | |
| LZ4 | 153 | 260 to 350 | 90 to 120 |
| Numbers for ids, fixed-point positions, no padding | 186 | 100 | 90 |
| And Huffman codes round a constant | 116 | 320 | 310 |
| And the row above, and the row's number | 98 | 320 | 370 |
| And the word to the left | 98 | 280 | 310 |
| And the last row of the same group | 79 | 370 | 360 |
| **And that row's proportions** | **67** | 270 to 350 | 300 to 360 |

So it writes as fast as LZ4 did, and spares 86 bytes, which is 1,100 ns. Reading is three times slower than LZ4, but has less than half as much to fetch.
Of the 67 bytes, 16 are the agent's own id, which is random. `spheres` is nearly all noise, and goes from 268 bytes to 248.

I had reckoned on about 110 bytes before the last two rows, from the fields alone. What that missed is that a segment's receptors are its neuron's, and that
its bound signal and its spines are those receptors times one number. The last predictor finds this to a few bits. It is the one most fitted to `cortex`; the word
to the left does nothing for `cortex`, and stays for arrays of like values. Other models will gain less.

## Choices

- **Words, not fields.** A binary64 is two columns, of which the low one is mostly noise and is stored as it is. Small fields share a word. That loses a little, and
  leaves one coder in place of one for each type.
- **Self-describing.** Vaults and clients that lack the model read and copy pieces too.
- **No new field in the index.** A compressed parcel begins with a byte with which no LZ4 block can. So old pieces stay valid, and a copy of one is still the
  same file. Only the manifest's version rose, so that an old program says why it refuses.
- **Parcels of at most 3.5 MiB.** The allocator maps larger arrays afresh each time, which costs those machines 2.3 ns a byte.

## Not tried

An arithmetic coder would spare the one bit that a constant column still costs in each row. Predicting from the parent, and not the last of the group, would need
the rows in the tree's order. Voxels and letters are still left to LZ4.

## Eight columns at once

The main job ends with a save that nothing hides. Its profile had 60% of the capture in the loop that predicts a word and writes its code. That loop went down one column at a time, so each word,
and its relative, was on another cache line.

Now the residuals of a row are worked out eight columns at a time, each lane with its own predictor, and a second loop only writes the codes. The bytes are the same.
These are ns for an agent, over 13 saves of 1.6 million, on a busy Zen 5:

| | Predicting and writing | The whole capture, with the digest |
| --- | ---: | ---: |
| As it was, two runs | 265, 285 | 430, 450 |
| The same loop with BMI2, two runs | 275, 295 | 480, 480 |
| **Eight columns at once** | 120 | 285 |

What is left is spread thin: 45 ns for the digest, 40 for making words, 35 for choosing codes and under 40 for copying. On rented machines, sending the 67 bytes costs 870 ns, so this is about a tenth of a save there.
From a node's last step to its part being on both disks took under 15 ms, on loopback. Reading was not changed, and takes 340 ns.
