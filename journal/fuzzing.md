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

`frame` and `keeper` run a small cluster for each input, so they manage about twenty a second, and were still
finding new paths at the end. Their silence means little. The toml++, CLI11 and HDF5 parsers are not fuzzed.

That was borne out. Ten more seconds of `frame`, from the campaign's corpus but on a later commit, read outside
the cell index. A ghost whose position was more than a period away passed the test for being in the block's
window, because the distance round the wall came out negative. The test now takes its absolute value, and the
input is kept in [tests/fuzz/found](../tests/fuzz/found), which every run begins with. 28,000 further inputs
found nothing.

## What is not validated

After some 560 inputs, `frame` changed a `bool` in an agent to 4 and sealed the frame again, and the model
read it. That is undefined behaviour in the model's code. It is **not fixed**: the fuzzers' build of the test
model now leaves out the checks on `bool` and `enum` values, and the row above is the run after that.

The engine checks all that it relies on itself: sizes, counts, indices and positions. It does not check the
values of a model's own fields in a frame. Checking `bool`s would take a pass over every ghost in every step,
and would close only one case, since a model may as well use any of its integers as an index. Accidents are
caught by the frame's checksum. A sender that forges one holds the cluster's keys, and could simply submit
its own code ([SECURITY.md](../SECURITY.md)). Parcels come from disks and imports too, and their `bool`s are
checked.
