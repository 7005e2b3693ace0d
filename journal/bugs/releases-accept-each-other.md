# Releases accepted each other

Found by an independent test of upgrades.

**How it showed.** A client of 0.3.0 gave `submit --forget-earlier` to a cluster of 0.4.0, and deleted another user's run unasked. 0.4.0's `resume` on nodes of 0.3.0 ended with 0 and a wrong digest.
0.3.0 went on with a folder of 0.4.0, in place.

**Cause.** The wire's version and the stamp's format were constants that somebody had to raise, and nobody had. A request that named no user stood for `--any-owner`, and 0.3.0's name none.

**Fix.** Both numbers are now the release's: 5000 for 0.5.0. It is worked out from the version's text as the program runs, so the tests' copy of halo with another version in its bytes is another release on the wire too.
`--any-owner` is a field of the request, and one that names no user owns no run. A job's own clients and a local run's set that field, since they must stop whatever is on their nodes.
A command fails at once when all the nodes in its cluster file have answered as another release. If only some have, it waits, since an upgrade may be under way.

| Option | Verdict |
| --- | --- |
| Raise the two constants, and add a test of their values | The next release could forget them again |
| A checksum of the `.proto` files | Misses a change of meaning, and gives a stamp no order |
| Know a loaded model by its checksum, and not by its run | Not needed: a model is replaced only if it is another release's, and no node can have loaded that |
| **Derive both from the version** | Chosen. What can still be forgotten is the version, and a test holds that against the last release's bundle |

An independent test of the fix found that `halo resume` stamped a folder before it refused too few `--steps`, which locked the run's own release out. It now refuses first.

**Not mended.** 0.3.0 and 0.4.0 still accept each other, and 0.3.0 a folder of 0.4.0. They are released.

**Test.** `test_other_releases.py`, `Owners.ARequestThatNamesNoUserDeletesNobodysRun`, and with the real releases the cases `operator/old_client_deletes_runs_of_others`, `new_client_resumes_with_old_plugin` and `earlier_release_goes_on_with_new_folder`.

**Cost.** The protocol and the stamp change with every release, even with one that only mends. Clients must be upgraded with their cluster.
