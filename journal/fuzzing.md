# Fuzzing

Every reader of bytes from a socket, a disk or an imported file has a libFuzzer target in
[tests/fuzz](../tests/fuzz). `scripts/test` runs each for ten seconds, and `scripts/test --long fuzz` for ten
minutes, under the address and undefined-behaviour sanitizers.

## One campaign

Ten minutes each on commit ab6fb4b, on a machine whose load was about three times its cores. The corpora
began empty, or with what ten seconds had found.

| Target | Inputs tried | Edges reached | Found |
| --- | ---: | ---: | --- |
| `checkpoint` | 10,763,708 | 432 | |
| `control` | 2,875,143 | 27,900 | |
| `delta` | 12,667,162 | 387 | |
| `etcd_reply` | 1,909,444 | 1,185 | |
| `frame` | 11,667 | 8,557 | A `bool` of value 4, in an earlier run; see below |
| `grid_frame` | 4,173,877 | 955 | |
| `import` | 1,548,101 | 866 | |
| `keeper` | 14,216 | 8,245 | |
| `observations` | 18,391,748 | 365 | |
| `parcel` | 22,665,988 | 440 | |
| `summary` | 2,697,842 | 2,207 | |
| `vault` | 163,581 | 4,660 | |
| `wire` | 252,518 | 194 | |

`frame` and `keeper` then ran a small cluster for each input, so they managed about twenty a second, and were still
finding new paths at the end. Their silence meant little. The toml++, CLI11 and HDF5 parsers are not fuzzed.

That was borne out. Ten more seconds of `frame`, from the campaign's corpus but on a later commit, read outside
the cell index. A ghost whose position was more than a period away passed the test for being in the block's
window, because the distance round the wall came out negative. The test now takes its absolute value, and the
input is kept in [tests/fuzz/found](../tests/fuzz/found), which every run begins with. 28,000 further inputs
found nothing.

## Making `frame` and `keeper` fast

Each now runs one node, and the input plays the others.

- `frame` records once what a peer sends in three runs of some 14 agents, and damages that. The test model is no longer
  instrumented for coverage.
- `keeper` follows a script of up to eight messages from the other two keepers. Before, its one message came from a stranger, whose
  votes and statuses counted for nothing. The harness fills in the numbers that a reply must echo.
- libFuzzer's weighing of inputs by entropy took over a fifth of `frame`'s time, and `scripts/test` now turns it off.

| Target | Inputs a second before, over one minute | Now, over ten minutes | Inputs tried | Edges reached | Found |
| --- | ---: | ---: | ---: | ---: | --- |
| `frame` | 38 | 704 | 423,420 | 7,154 | Nothing |
| `keeper` | 44 | 2,088 | 1,255,422 | 6,840 | Nothing |

The machine's load was about its number of cores, so the old targets were twice as fast as in the campaign above. `keeper` still weighed its
inputs. Fewer edges are counted than before, partly because the model, the simulated network and the simulated etcd no longer take part.

Does a world so small still find anything? With the fix for the far ghost taken out, `frame` found that bug within 200 inputs
from an empty corpus. With the check of `bool`s taken out it found that within 1,000, but only after we had chosen the runs' seed: with
the first, no agent with a `bool` crossed the border, and 50,000 inputs found nothing. So three tiny runs can miss what a larger one would reach.

## What is not validated

After some 560 inputs, `frame` changed a `bool` in an agent to 4 and sealed the frame again, and the model
read it. That is undefined behaviour in the model's code. At first we only turned that check of the sanitizer off. Now
every `bool` in a frame is checked, as in a parcel, and the sanitizer's checks of `bool` and `enum` are on again. A kind with no
`bool` needs no pass over its rows; the cost for one that has, such as the segments of `cortex`, was not measured.

The engine checks all that it relies on itself: sizes, counts, indices and positions. It does not check the
other values of a model's own fields: a model may use any of its integers as an index, and an `enum` is only an integer to the engine. Accidents are
caught by the frame's checksum. A sender that forges one holds the cluster's keys, and could simply submit
its own code ([SECURITY.md](../SECURITY.md)).
