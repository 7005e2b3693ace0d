# A paused reader loses its step when every node is restarted in turn

An independent test of clients found it. It is open.

**Cause.** A hold lasts as long as a connection, which the kernel keeps up for a paused reader. A restart ends it, and a paused reader makes no new one.

**Fix.** None. With no connection left, nodes cannot tell a paused reader from one that has ended, and to keep its step for good would fill the disks. They could call a port of the reader's, but clients behind a firewall or NAT take no calls.

**Test.** [The case](../../tests/cases/cluster/paused_reader_loses_step_in_rolling_restart.py). **Cost.** None.
