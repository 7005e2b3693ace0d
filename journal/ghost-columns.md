# A ghost in three bytes, coded in its slot

**The problem.** On 32 nodes the codec took 8.1 s of a node's 145, and a ghost of `cortex` 8 bytes. The step was about to become three times as fast, and the
codec was to stay under 8% of it. The [old codec](halo-codec.md) also needed whole rows in tables of their own, and ghosts now live in slots.

**The price of a bit.** On rented machines a byte costs 13 ns of a core, so a bit is worth 1.6 ns, and 8 bytes cost more than an update. On loopback a byte costs
about 1 ns. The least that any delta must touch is both generations of a row at both ends: 256 bytes for a segment, which is 20 to 25 ns at one core's bandwidth.

**Choice.** [strip.hpp](../src/exchange/codec/strip.hpp) has the format. Rows are subtracted and turned into columns, 16 bytes at a time. A column that did not change
costs two bits for 512 rows. The others get a forecast of degree 0, 1 or 2, and then an Exp-Golomb code, a fixed width, or a list of the rows that changed.

## What the numbers look like

[dump_ghosts.patch](experiments/ghost_codec/dump_ghosts.patch), on b72b7f50, records what one node sends in 48 steps. [entropy.py](experiments/ghost_codec/entropy.py)
counts the bits that each code would take. None of these but the chosen one was built. Bits a segment, at scale 1.2 on four nodes, from step 700:

| | x | `supply` | `trophic` | `shaft.x` | x of `spheres` |
| --- | ---: | ---: | ---: | ---: | ---: |
| One width for 32 rows, no forecast | 8.2 | 14.0 | 18.3 | 5.4 | 15.2 |
| The same, with a straight line | 4.5 | 7.5 | 12.3 | 3.4 | 16.1 |
| One width for 8 rows, the best degree | 3.6 | 6.0 | 8.6 | 1.5 | 15.5 |
| **Exp-Golomb, one parameter, the best degree** | **2.7** | **5.4** | **7.8** | 1.3 | **15.1** |
| Its parameter from the row's last widths | 2.3 | 5.3 | 6.9 | 1.2 | 15.3 |
| An ideal code of the width | 2.6 | 5.3 | 7.3 | 0.3 | 14.8 |
| The same, given the row's last width | 2.0 | 5.0 | 6.4 | 0.2 | 14.8 |

I had expected each row to need its own parameter, since young segments move and old ones rest, and had designed for that. It spares 2 bits of 21, for another
array at both ends, and loses on `spheres`. The parabola, which I had not expected to matter, spares 5. Huffman codes would spare under one, and cannot be read a
vector at a time. Exp-Golomb can, if all prefixes come first: a running sum then gives each number's place, and two shuffles fetch them.

## Stand-alone

[replay.cpp](experiments/ghost_codec/replay.cpp) checks every row. The best of five turns with AVX2, on a Zen 5 at a load of 70, so trust bytes and ratios.
The old decoder's time leaves out the copy into slots that it would now need.

| Bytes; ns to encode + decode | Raw | 7a7df4e3 | Now |
| --- | ---: | ---: | ---: |
| `cortex` | 59.8 | 4.53; 30 + 14 | **2.96**; 16 + 14 |
| `spheres` | 16.1 | 5.98; 9 + 1.5 | **5.76**; 6 + 6 |
| `tumour` | 16.1 | 5.99; 7 + 1.4 | **5.77**; 6 + 6 |
| `jumpers` | 16.3 | 7.22; 9 + 2 | **6.49**; 6 + 7 |
| `spheroid` | 32.0 | 11.24; 17 + 8 | **8.22**; 16 + 12 |
| `network` | 71.7 | 17.98; 24 + 6 | **13.69**; 16 + 19 |
| `clustering` | 32.1 | 17.23; 16 + 4 | **16.16**; 9 + 18 |

Raw takes 4 to 6 ns for both ends. So where moves are noise, the new code gains little: 0.2 bytes, for 2 to 3 ns. AVX-512 is at most a fifth faster than AVX2.
The plain form takes 83 + 43 ns on `cortex`. I had reckoned on 5 + 5 from the count of instructions; two fifths of the columns' time were cache misses on the trends.

| Without | Bytes of `cortex` | Of `jumpers` |
| --- | ---: | ---: |
| Nothing | 2.96 | 6.49 |
| Lists of the rows that changed | 3.35 | 6.49 |
| The parabola | 3.58 | 6.49 |
| Any forecast | 6.99 | 6.49 |
| Exp-Golomb: one width for 512 rows | 7.38 | 7.13 |

Noise costs five bytes more than raw for 512 rows of 16 bytes. So the trials by which a link chose between raw and deltas are gone, and `auto` is `delta`.

## In the engine

Samples of 1 ms over four nodes, at scale 1.2, of about 79,000 in all. One run each.

| Change | Before | After |
| --- | ---: | ---: |
| The border is found as each page is stepped, and by comparing integers (not measured apart) | 1,650 | 800 |
| Rows are prefetched 48 ahead | 2,740 | 2,210 |
| Trends are prefetched | 1,590 | 1,140 |

Finding the border now counts as `compute` in a run's figures, and no longer as `codec`. It is about 0.5% of the main job.

The main job, on 32 nodes of a quiet machine with AVX2, in turns, under a light profiler. *Raw* is the same commit without this codec, the changes above and
[the faster saves](saves-on-lanes.md). All gave `36628340`. The machine grew slower from run to run.

| | Seconds | Codec, ms a step | Bytes a ghost |
| --- | --- | --- | --- |
| Raw | 62.2, 67.2, 68.5 | 3.6, 3.9, 4.0 | 61.4 |
| Coded | 65.8, 68.4, 70.0 | 3.8, 4.0, 3.9 (5.7 to 6.0%) | 5.2, 5.3, 5.5 |

**On loopback it gains no time, and each coded run was the slower of its pair.** Coding costs about what copying and sockets did. At 13 ns a byte it spares
730 ns a ghost against raw, and 35 against the old codec. That is reckoned; it was not run on a real network.

## What is left

- Of a frame's bytes, ghosts are 70%, the grid's margin 16%, migrants and their visitors 8%, deposits 4%, and the agents of moved cuts 1%. Only the first and the last are
  coded. The margin changes slowly, and would be next.
- A kind is sent only as far as a rule or term can see it. That does nothing for `cortex`, whose signals search for cones within a range that is known only in the rule,
  and whose links may be 7.5 of the radius of 8. Fields are not told apart by distance: the sender cannot know which of its agents a peer's link leads to.
- Not built: subtracting each page's rows while they are in the first-level cache. I estimate a tenth of the codec.
