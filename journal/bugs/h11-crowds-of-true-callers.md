# H11: nodes that all called each other at once broke their own links

**How it showed.** A sound run of `jumpers` on 250 local nodes (`test_250_nodes`) rolled back, with "the link ... broke", in 5 of 8 tries on a quiet machine.
The long tests found it. Agents of that model jump anywhere, so its first step opens 31,000 connections.

**Causes.** Any failure of a call was reported as a broken link, and a call could fail only for being one of many:

1. A full [port](s2-floods.md) closed its oldest caller after 3 s, with or without the pass.
2. It closed callers with the pass at once, if over 16 came from a host that had not yet proved the key.
3. A caller that was too busy to speak for 3 s looked like a silent flood.
4. Both ends gave the whole call 10 s, the wait in the kernel's queue included.

Small tests force each of them. Which one struck on the quiet machine was not established.

**The fix.** A caller whose pass counts is never closed to make room. One on which the port hangs up before its answer calls again after 0.2 s, which is safe
since no message has yet been written. The peer's kernel still has 10 s to take a call, and the whole call now has 60 s.

**Tests.** `CrowdTest` and `SlowCallTest`, in `tests/unit/platform/tcp_network_test.cpp`.

**Cost.** A call to a frozen process, or to a tunnel with nothing behind it, is reported as broken after 60 s, where it was 10 s or at once. Heartbeats find a frozen node as before,
and the simulated network has never reported such a call.

**An attempt that was not enough.** With only the first three mended, a run of 250 nodes beside four times as much other work as cores closed nobody for room, and still broke a link.
Calls took anything up to the limit, and some 2,300 ends of connections reached it.

**What is left.** That run also took three nodes for dead, which were silent for 4.5 s while the connections were made. With all four mended, `test_250_nodes` still failed beside as much other work:
the bits were right, but it rolled back four times, for silent nodes, for peers that "cannot be reached", and once for a broken link whose cause is not known. It has not been repeated on a quiet machine.
80 nodes on one core lose nodes in the same way: `test_crowded_cores.py` is expected to fail. The likely cause is that heartbeats wait behind handshakes on the loop. Moving those to another thread has not been tried.

**An attack** by another tester found one more cost. Behind a TCP proxy, which takes calls for a node that is dead, its loss is noticed after 7 s, where it took under 1 s.

**What was left is [mended](../one-table-of-suspects.md#crowded-cores-h11).**
