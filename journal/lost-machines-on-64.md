# Lost machines and cheap moves on 64 machines

**The questions,** written before the machines were asked for. Local nodes share their cores, caches and disk, and their frames take no time to travel. So they cannot show:

1. What share of its time a run keeps when machines go, once a replay's logs and a spare's region must cross real links.
2. Whether cheaper moves, and saves to the least busy partner, shorten the main job among machines whose speeds really differ.

The smallest cluster for which 0.3.0 has figures under faults is 64 machines of one core.
