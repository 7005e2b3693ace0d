# A node with a narrow link got work again after every term

The journal [had seen it](coordinator-with-slow-link-keeps-its-role.md), and the unit test ended early to avoid it. An independent test of the record showed it at 2 Mbit/s: the run was ten times slower for 20 s, again and again.

**Cause.** The node was tested by its processor's time and by the round trips of its heartbeats. Those are quick on a narrow link with no frames on it. And a new coordinator knew nothing of the sentence, not even that of its predecessor's own link.

**Fix.** A node that is sentenced for its round trips must first carry a load (`suspects/slow_links.hpp`): half of what a node of the run sends in a second, both ways, between 0.1 and 10 MB. The probes double with each round trip, so the test does not choke the link.
The node repeats in its heartbeats that its link is slow, and a coordinator to which it is new sentences it.

**Not mended.** A link that carries 10 MB a second passes, whatever the run needs. A faster test would have to bypass the peer's loop.

**Tests.** `SlowLink`, which now keeps the link slow for ten minutes, and [the case](../../tests/cases/record/slow_link_gets_work_again.py).

**Cost.** Five fields in the control messages, and at most 10 MB each way for each term. The two long unit tests take some 15 s each.
