# A run was lost with its metadata files

The manual of 0.2.0 admitted it.

**How it showed.** With the voters' metadata and every metadata file of a run gone, its saved steps lay on the disks, and no command could read them.

**The cause.** Only the metadata said what run a step was of.

**The fix.** Each saved step's manifest has a *sketch* of the run: its metadata as of that step. The recent history is in it only as the name and outline of a log segment that nobody has, so it is recomputed and checked as any lost history is. The coordinator merges the latest sketch as a history of its own, and a metadata file that returns wins over it.

**What failed.** The first version rebuilt a run as soon as every known node was there. Two tests of split clusters refuted it: a node that joined the other side may have a later metadata file. It now takes an operator's `recover`.
A second copy of the metadata file on each node would have passed the case, but not helped a disk that holds shards and never took the file.

**Tests.** `run_sketch_test.cpp`, and the case.

**What it cost.** About a kilobyte more in each manifest. A run has no sketch before its first saved step, or if an earlier release saved all its steps. A rebuilt run lacks the quantiles of its times, and a stop that came after its last step, which a client's `known.toml` may then ask an operator to give up.

## The rest

An independent test of that fix named three gaps: a run with no step of this release, one whose manifests are lost too, and one whose model was replaced after its last step. In all three the run knew more than any manifest.

**The fix.** The coordinator keeps the run's whole metadata as a blob beside the model, on up to five machines (`upkeep/sketch_writer.hpp`). It writes that at the submission, which waits for the first try; when it finds a run without one, as after an upgrade; and after each change of a run at rest.
The metadata does not name the blob, since that would be a change which calls for the next. Its name has the run's count of changes instead. A rebuild takes the sketch that knows most.

**Weighed.** Rewriting old manifests would have changed what a release stored, and helped no run without a save. A sketch inside the model's blob would have ended the storing of that again byte for byte.

**Rebuilt too soon.** A long test, `test_one_metadata_file_among_damaged_ones_brings_every_run_back`, showed that `recover --gone` had a run rebuilt at once, though the named machine had its metadata file. Keepers without metadata list that machine only as departed, and it now counts as absent.

**What no fix covers.** If the voters' metadata, every metadata file, every manifest and every such blob are lost, no file has the run's seed and parameters. Any further copy could be lost with them.

**Tests.** Three more in `run_sketch_test.cpp`; `test_lost_metadata.py`, with each kind of sketch alone; and `test_upgraded_clusters.py`.

**What it cost.** A submission waits for one more small file. Each run takes up to five copies of its metadata. Local runs have none.
