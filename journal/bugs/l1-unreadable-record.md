# L1: a record that was committed, and could not be read back

The review of 1c83617 found the first cases.

**How it showed.** After a restart no node would coordinate, so every run was out of reach. A sweep of 1,100 short runs got there, and so did one observable
whose name had surrogates. Short of that, the 19th tiny run of a sweep failed for lack of room (part of H3), a model in a file with a Latin-1 name
never began, and a run below a folder with such a name could not be read.

**The causes.**

- The writer checked the compressed size, and the reader the plain size. Most kinds of change checked nothing.
- protobuf writes a text that is not UTF-8, and refuses to read it. The check of names used `std::codecvt`, which lets surrogates pass.
  Nothing checked the names of runs, nodes, machines and racks, though a machine's name goes into the witnesses' files too.
- Each run left up to 64 KiB of history in the record for good, and a run was admitted if only its first entry fitted.

**The fix.**

- `Registry` decodes every change with the reader's own code before it commits it, and so does an archive's writer. An addition that fails is refused.
  For any other change the coordinator gives up its role, and the record stays as it was. Additions stop at 1 MB and 48 MiB, and the store and the reader at
  1.5 MB and 64 MiB, so a full record can still end and forget its runs.
- `base/utf8.hpp` is the one check. A name that identifies something is refused, one that is only for people is mended, and a path travels as bytes.
- A run's last save moves its history into a chapter, once the runs together have more than 64 KiB of it in the record.
- A run is admitted only if there is room for its history and for the saves that it is to keep.

**Tests.** `RecordLimits` and `Validate` in the unit tests, and `test_odd_names.py`.

**The cost.** Each commit decompresses and parses the record once more. A run of a sweep stores one more file before its last step is announced.
A tenth of the record is kept free, so a tenth fewer steps can be kept. No format has changed.

**What is left.** The record still has a size, so a sweep is refused after one or two thousand runs, until some are forgotten. The room for kept saves is an
estimate: a run whose nodes each save many pieces can still fill the record, and then fails with its saved steps intact.

**The attack.** Surrogates in `--name` and `--set`, and a name of 105 kB of unusual characters, each followed by a power cut, left the record readable.
