# L9: Success was reported for what was not written

The review of 1c83617 found the first cases.

**How it showed.** A step was announced although `close` had reported a lost write, as NFS does. `run.json`, `model.so` and the names of new folders were never
synced, so a power cut could leave saved steps out of reach. Commands with one `--out` shared a draft, and the one that succeeded left the other's bytes.

**The cause and the fix.**

| Cause | Now |
| --- | --- |
| Files were closed by a destructor, which dropped the error. The later `fsync` used another descriptor, and knew nothing | Every file that was written is closed explicitly, and an error spoils it. HDF5 files too, before they get their names |
| The definition was written with a stream | It is written durably, first as `run.json.unfinished`, which gets its name after the model. So a start that was cut short can be repeated (part of H9) |
| Folders were made by `create_directories` | `make_folders` syncs each new name. A folder that is locked has its name synced whoever made it |
| Exports were renamed and never synced | `PendingPath::commit` syncs the file, and then its name |
| One draft for each `--out` | Each has its own. An export also locks a hidden file beside `--out`, since it may write several files that belong together |
| Two archives both found the folder empty | Only the one that makes `vault/` goes on |

**Tests.** `test_durable_writes.py`. It sees syncs with `strace`, and holds one command up to force each race.

**What it cost.** About ten more syncs when a local run starts, and two for each exported file, so for each tree of an SWC export. Their time was not measured.

**An attack** by someone else, with full output devices and traces of other commands' syncs, found nothing.
