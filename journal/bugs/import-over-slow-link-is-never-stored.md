# An import over a slow link was never stored

An independent test of clients found it. 3 MB at 1 Mbit/s were given up again and again.

**Cause.** Each slice had 64 s from when it was queued, however steadily those before it were stored.

**Fix.** A client's calls begin their time anew whenever that node completes another.

**Test.** [The case](../../tests/cases/cluster/import_over_slow_link_is_never_stored.py). **Cost.** None.
