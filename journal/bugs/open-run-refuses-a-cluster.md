# Open run refuses a cluster

An independent test of Python found it. `halosim.open_run(halosim.Cluster(FILE))` says that there is no such cluster file.

**Cause.** The path was taken with `str`.

**Fix.** `os.fspath`.

**Test.** `clients/open_run_refuses_a_cluster`. **Cost.** None.
