# A watch that began in an outage gave up

An independent test of clients found it. It ended after a minute, with no `--timeout`.

**Cause.** It first asks for the status, which had the patience of other commands.

**Fix.** All requests of a watch have its patience.

**Test.** [The case](../../tests/cases/cluster/watch_gives_up_in_an_outage.py). **Cost.** A watch of a cluster that never answers waits for good, and says why.
