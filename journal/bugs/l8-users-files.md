# L8: A user's own files were deleted

The review of 1c83617 found the first cases.

**How it showed.** `halo node --data X` deleted all of `X/incoming`. `halo resume DIR` replaced a cluster's file and key if `DIR` had `nodes/0`.
By the same habit, `--overwrite` took a user's files in `logs/`, `keys/` and `nodes/`, each `resume` emptied `keys/`, and an export deleted `OUT.partial`.

**The cause.** Whole folders were deleted by their names, and a folder was taken for a local run's because it looked like one.

**The fix.**
- A node lists `incoming/`, and deletes only files with the exact name of an upload.
- `halo resume` needs `run.json`. It and `--overwrite` refuse a `cluster.toml` that is not of the kind that `halo run` writes: on loopback, with one etcd member, unencrypted.
- `--overwrite` deletes the run's files one by one, and then the folders if they are empty. An error now ends the command.
- An export's draft has a random name, and is created exclusively.

**Tests.** `test_users_files.py`.

**What it cost.** A folder that has lost its `run.json` cannot be resumed in place; `halo run --from` goes on from it. A killed export leaves its draft behind.

**What counts as halo's.** All of `nodes/<number>/` in a run's folder, and of `keeper/` and `vault/<run>/` in a data folder.

**An attack** by someone else, with files named like drafts, deleted none. A user's own `run.json.replacing` would be replaced.

**A bug that the fix brought.** If the one listing of `incoming/` at a node's start failed, an earlier process's files stayed there for good. The node now lists again
until it succeeds. Seed 110000057 of `simulation_of_failing_reads` showed it.
