# Zeroing only the padding

## The problem

[The first cure for dirty padding](bugs/f3-padding.md) copied a record's fields into zeroed bytes after each rule, and copied those back. A segment of `cortex`
has 6 bytes of padding in 208. Counting instructions showed 108 for that, of about 560 for the whole rule.

## The options

| | Stores for a segment | A large array of padded parts | |
| --- | --- | --- | --- |
| Copy the record out and back | All of it, three times | The same | What there was |
| A table of the padding's bytes, made when the plug-in loads | 6, each after a load | A load and a store for each byte, and a table of 4 bytes for each | 1.12, 1.13 and 1.13 times as fast in a trial on `cortex`. It can lose to the copies where a record is mostly padding |
| `__builtin_clear_padding` | | | clang++ 14 lacks it |
| Each part zeroes its own gaps | 2 | A loop | **Wrong:** with `[[no_unique_address]]` the next field may lie in the padding at a part's end |
| **Gaps found by the compiler, with parts flattened, and a loop for each array of parts** | 2, at constant offsets | A store or two for each gap | Chosen |

A constant expression may not subtract the addresses of a field and its record. It may compare an address with those of a byte array in the same union, which
both compilers accept. The walk goes from field to field, so an array of a million floats costs no more to compile than one float.

We first meant to collect the fields' addresses. A bit-field arrives as a temporary, whose address would dangle, and the message that refuses bit-fields would
have given way to a compiler's error. So addresses are compared where they are visited.

Founders, children and letters are now copied whole and then zeroed in the same way, so there is one mechanism.

**Test.** `Padding.IsZeroedAndNoFieldIsWhateverTheLayout` compares the zeroed bytes with the schema's, for nested arrays, empty parts, `alignas` and a field in a part's padding.

## What it gains

Processor seconds of `cortex` at scale 0.2 for 1,000 steps, on one thread of a busy machine. Both plug-ins ran under one engine, on one core at the same time, and gave one digest.

| | Four trials |
| --- | --- |
| The record copied out and back | 14.33, 13.54, 14.45, 13.33 |
| The gaps alone | 12.32, 10.74, 11.95, 10.89 |
| Times as fast | 1.16, 1.26, 1.21, 1.22 |

**On a quiet machine of 32 cores the main job did not gain.** `cortex` at scale 19.2, seed 77, 1,000 steps on 32 nodes, in turn with ae355da, all with the digest `36628340`.
The build that was timed has all of 0.2.0's fixes too, so this is not the padding alone.

| | Seconds | Million saved updates a second | Processor seconds |
| --- | --- | --- | --- |
| ae355da | 130.2, 138.5, 132.1 | 76.8, 72.2, 75.7 | 3,346, 3,485, 3,323 |
| With the padding mended | 133.5, 134.6, 126.0 | 74.9, 74.3, 79.3 | 3,376, 3,007, 3,065 |

The processor time fell by 8% in the median, and the wall time not at all. We have not traced where the rest went. In the first run of the second row the virtual cores waited 62 s for their host, against 2 to 5 in the others.
