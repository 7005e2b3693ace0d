# A branch says that it is one

**The problem.** A user's test branched a walk at step 100 with another speed, and archived it. `describe` and `status` showed the seed and the new speed, and a run with those gave another digest.
The archive had the first run's seed and settings, for the checks of later branches, but no step of a change, and nothing showed them.

| Where to record the origins | |
| --- | --- |
| The paths of the origins | They are deleted, moved, and not sent with an archive |
| The model's description alone | A cluster's `status` would read a file of up to 48 MiB for each branch, and wait if its copies are away. Python asks for the status before most calls |
| The definition alone | Sources and images would go into the metadata, which is limited to 1.5 MB for all runs |
| **Seeds, values and steps in the definition, and sources and tables in the description** | Chosen |

A script may branch hundreds of times in a row, as for a treatment that adapts. So only the earliest origin stores all values, and each later one its changes. Readers are shown all values of each.
A run that only continues adds nothing, so a chain of jobs does not grow. One that continues under another release is recorded, since that may compute other bits.

The record is no part of a run's identity. Two histories that lead to one state, with the same observables, are the same run, and either repeats it.

An independent test found the compiler and its options missing from the record, although g++ and clang++ can give one source other bits. They are now a value of the first origin, and a kind of change.

**What is not stored.** An imported file, which may be as large as the state. The origins' sources and tables are left out, with a warning, if the model would pass its 48 MiB.

The first plan was the description alone, since the first run's seed is there already. Reading how `status` finds a cluster's runs ended it. The design adds about 300 lines, and deletes none.
