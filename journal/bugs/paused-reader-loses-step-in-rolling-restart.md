# A paused reader lost its step when every node was restarted in turn

An independent test of clients found it.

**Cause.** A hold lasts as long as a connection, which the kernel keeps up for a paused reader. A restart ends it, and a paused reader makes no new one.

**A wrong guess.** We held that no fix could exist, since nodes cannot tell a paused reader from one that has ended, and to keep its step for good would fill the disks. But nobody has to tell them apart.

**Fix.** Nodes report each hold with its reader, and whether its connection has broken. A hold that no node has seen break lasts until a disk refuses a file, a copy finds no room, or the disks could not take two more saves.
The coordinator may be the last to restart, so it tells the nodes its list, and they repeat it to the next (`upkeep/open_holds.hpp`). The list is on no disk, so a restart of all nodes at once still ends a hold.

**Tests.** [The case](../../tests/cases/cluster/paused_reader_loses_step_in_rolling_restart.py), and `UnseenHold`.

**Cost.** About 100 lines. A reader that ends while no node is connected to it leaves one save on the disks until the room is needed, and its run's surplus copies stay as long.
