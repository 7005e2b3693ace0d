# L2: An error was taken for absence

The review of 1c83617 found the first cases.

**How it showed.** `halo run --reuse` deleted a finished run whose record it could not open, and exited with 0. `halo drain` released the last
copy of a piece while the node could not list its disk, as when it had no file handles left. A run went back to step 0 for the same reason.

**The cause.** Callers asked "is it there?" with calls that answer "no" for any error. Each such place was looked at:

| Place | An error meant | Now |
| --- | --- | --- |
| A local run's record, entries, `nodes/` and `run.json` | No run: start anew, and delete | The command says what it cannot read, and exits with 2. So it does for a link that leads nowhere |
| Saved steps with no record and no entry | The same | Only `--overwrite` deletes them |
| The copies of a node that `resume --nodes` drops | It has none: delete its folder | An error, and the folder stays |
| A node's listing of `vault/` | An empty disk, or an empty subfolder | The listing reports the error beside what it did see. The inventory carries a *doubt*, as it does while a copy is unread for lack of handles or memory |
| `drain` | Nothing to wait for | A node in doubt may have any piece. An unreadable last copy is given up only if it can be recomputed, so never the model |
| The choice of a step to restore | The step is lost | It waits up to five minutes for a node in doubt |
| A witness's `keeper/state` | An empty disk, which was then written over | The node waits, says why, and tries again |
| `keys/known.toml` | The cluster was never founded | An error; the file is not replaced |
| `verify` of a folder | The copy is missing | It is reported as damaged |
| One failed `fsync` of a copy that an earlier process had synced | Unusable until the node restarted | Only a file with unsynced writes is spoilt by it |

`base/presence.hpp` has the three calls that commands now use. In them only `ENOENT` and `ENOTDIR` mean absent.

**Tests.** `test_unreadable_files.py`, `test_a_node_is_not_drained_while_it_cannot_list_the_folder_of_a_last_copy`, `failing_reads_test.cpp`,
`RecordsThatCannotBeReadAreAwaitedAndNotReplaced`, and one each in `KnownCluster` and `RealDiskTest`. The simulated disk has `read_fails` for them.

**What it cost.** One field in the heartbeat. One unreadable record among a local run's nodes stops every command on that folder, since it may be the
newest. A witness with a bad sector in its record stays out until someone removes the file, where it used to catch up as if empty.
A run whose step is really lost waits five minutes longer if some node cannot list its disk.

**A bug of the fix.** Commands that read a folder use a disk that refused every listing, which now drew a warning about a sound run. It lists nothing instead.

**An attack** by someone else, with dangling links, emptied records and empty mount points, lost nothing.

**Not changed.** A copy whose *read* fails with `EIO` or `EACCES` counts as damaged, and is recomputed if it is the last. That gives the same bits, and the file stays.

**A mistake in the auditor.** Seed 110000043 reported an entry on one machine only. The second had written it beside a file that it could not read, as it should,
and the auditor looked only at the usual name. It now counts every file that a node would read as that run's entry.
