# S2: callers without the key took a node's descriptors and memory

**How it showed.** 1,200 silent connections left a node with no descriptor for its files, so runs failed or rolled back. Some thousands of
handshakes that never ended took it past its memory limit.

**Cause.** A node accepted every caller at once, and held each for 10 s.

**Fix.** A node holds at most 128 callers that have not shown the key, or a quarter of its descriptors. The rest wait in the kernel's queue. To make room it
closes the oldest caller that has had 3 s, or that is one of over 16 from a host which has never shown the key. So a thousand true peers that call at once only wait.

**Tests.** The first two of `tests/system/test_floods.py`, and `TcpNetworkTest.ServesAPeerBehindAFloodOfSilentCallersAndHoldsFewOfThem`.

**Cost.** While 128 callers are in their handshakes, one that takes over 3 s is closed.

**Still open.**
- etcd 3.4 has no limit of connections. A low limit of descriptors would bound its memory, but let a flood keep the nodes out. The cure is
  for the node to stand in front of it, which has not been built. The last test of `test_floods.py` shows this, and is expected to fail.
- A flood from many hosts, or from one that also has a holder of the key, fills the kernel's queue, and so can keep new connections out while it lasts.
  Those that stand are not touched.

**An attack on the fix** did not break it. A node with 256 descriptors got 1,200 calls from 200 hosts, three times: reset at once, stalled in the first record,
and half closed. It was seen with at most 74 descriptors, and had 10 after each flood. No true peer called meanwhile.
