# S2: callers without the key took the descriptors and memory of a node and its etcd, and kept peers out

The review of 1c83617 found the first cases.

**How it showed.** 1,200 silent connections left a node with no descriptor for its files, so runs failed or rolled back. Some thousands of
handshakes that never ended took it, or its etcd, past its memory limit.

**Cause.** A node accepted every caller at once, and held each for 10 s. etcd 3.4 has no limit of connections at all.

## The fix

**Every port is a `GuardedPort`.** It holds at most 128 callers that have not proved the key, or an eighth of the process's descriptors.
A holder of the key shows a *pass* in its first bytes: a keyed hash, which opens nothing and [counts once](#a-pass-for-one-call). Such callers wait their turn, so a thousand
true peers may call at once. The others are closed to make room, so the kernel's queue keeps moving: first those of a host that has
many there, then those of a host that has never proved the key. Only 128 of them in a second get a handshake. The kernel keeps a silent caller to itself for 3 s.

**etcd listens only on two sockets in its private folder.** `EtcdProxy`, on a thread of the node, has its TCP ports. It does the TLS, and passes on the bytes of
those who have proved the key. etcd cannot show a pass, so it calls its peers at further sockets there, and the proxy puts the pass before its bytes.

The proxy sets the [timeout of the peers' streams](../etcd-old-disks.md#replacing-a-silent-member-in-seconds) itself. So the borrowing of etcd's sockets with `pidfd_getfd` has gone, and with it the wait
of 90 s on kernels that refuse that.

**Tests.** `tests/system/test_floods.py`, `EtcdProxyTest`, and the tests of floods in `TcpNetworkTest`.

Floods from 5,000 addresses on loopback, with 15,000 calls held open, on a machine with three times as much work as cores. `halo status` had 5 s for each try:

| Flood at the node's port | Calls a second | Answered at cc04b9d | Answered with the guarded port | Slowest |
| --- | ---: | ---: | ---: | ---: |
| Silent | 2,000 | 0 of 2 | 103 of 103 | 0.15 s |
| A sound first message of TLS | 2,000 | 0 of 2 | 43 of 43 | 0.9 s |
| Silent | 15,000 | | 38 of 38 | 1.2 s |
| One byte | 12,000 | | 70 of 70 | 0.3 s |
| A sound first message of TLS | 21,000 | | 18 of 18 | 2.0 s |

The node had at most 159 descriptors and 47 MiB. With up to 10,000 calls a second at each of the other members' peer ports, a new member of etcd served after 0.9 to 3.9 s.

## Cost

- The protocol's version is 5, since members of etcd have other URLs and send the pass.
- A node that runs etcd has one more thread, and two descriptors and some tens of KB for each connection of its member. Its member stops talking when its process is paused.
- A killed node leaves sockets in `keeper/etcd`, which a few tools will not copy. Nothing in that folder is ever needed. Where the data folder can have no sockets, or cannot keep them private,
  they are in a new folder in `$TMPDIR`, which a killed node and every local run leave behind.
- A tool that has the key and shows no pass, such as `curl` at etcd's port, can be turned away during a flood. So can the calls to a member whose address has over 80 characters, which is too long for a socket's name.
- etcd's own timeouts do not apply to its calls through a socket, so the proxy ends one that has carried nothing for 5 s. A member can call a new one only once its node has seen that in the list of members, within about a second.

## Attempts that failed

- **Room by host alone.** The first fix closed only callers that had had 3 s, or of which one new host had over 16. It bounded the node's memory, but 2,000 calls a second from many hosts kept everyone out.
  An attack on it with 1,200 calls from 200 hosts had found nothing, since no true peer called meanwhile.
- **A low limit of descriptors for etcd** would bound its memory, and let a flood keep the nodes out.
- **Trusting hosts at the peer port.** Members called each other directly, and each proxy first made its host known to the others. A flood from a member's own host then
  kept a new member out for all of the 21 s that we waited.
- **Keeping callers waiting until the member listens.** Each founding member first asks the others, and waits a second for each, so no founding took under 2 s, as some had. Such calls now fail at once.

## The attack

Callers with no key or another were refused at both of etcd's ports. Floods at six ports cost a run no rollback, though on a machine five times overloaded it nearly stopped saving. Three things were mended, each with a test:

- A caller with the pass was closed along with a flood from its own address, if that host had not yet proved the key and its round trip was long. Those with and without the pass are now counted apart.
- etcd could not start in a data folder that takes no sockets. That was shown, and is tested, by making `bind` fail, and not on such a file system.
- A stranger could choose a costly exchange of keys. Only X25519 and P-256 are now offered. The 128 handshakes in a second had taken a third of the node's loop.

## A pass for one call

The first pass was a fixed word. Whoever could read the traffic, or listened at an address that nodes call, could repeat it from eight hosts and keep new connections out for as long as it liked.

Now each call has its own (`platform/real/pass.hpp`): a random number, a hash of the address called, and a keyed hash of both. A port remembers the last 32,768 to 65,536 numbers, in under 3 MB.
A pass that it has seen, or that is for another address, is as good as none. Without the address, every call in the cluster would be good once at every port, and would push others out of that memory.
A pass that changed with time would make calls depend on clocks. One that answered a challenge would have the port hold every caller for a round trip, which is what a flood uses.

**Tests.** `PassTest`, `TcpNetworkTest.APeerDoesNotWaitBehindManyHosts*`, and the two floods in `test_floods.py` that repeat a call.

**Cost.** The protocol's version is 6. A caller through NAT or a tunnel names an address that the port does not know as its own. It has no protection from a flood until one call by that address has proved the key.

## Tickets

**How it showed.** An independent attack on that fix recorded 800 calls to a node that was away, and repeated them when it was back. A port forgot its passes when its node restarted, and the oldest as new ones came,
so each was good for one place for 10 s, and `halo status` got no answer. And a copy that arrived before its call used up the pass.

**The cause.** Nothing in a pass came from the port, so only the port's memory could tell an old one from a new one.

**The fix.** A *ticket* takes the place of the address called: a keyed hash of the caller's host, as the port sees it, and of a random salt. The port draws a salt when it starts, and whenever it begins a new set of numbers,
and it accepts tickets only for the two sets that it still has. So a pass that is forgotten is *stale*, and so is a copy from another host, which uses nothing up.

A first call has no ticket, and is stale too. Stale passes get a quarter of the places and 128 handshakes a second, so a calm port answers as before. Beyond that it sends an alert of TLS with a ticket, and hangs up.
It holds nobody for that round trip, which was the objection to a challenge. Nodes and clients call again at once. A member of etcd sees one call fail, and the proxy has the ticket for its next.

**Tests.** `test_calls_that_were_overheard_before_a_node_started_keep_no_client_out` failed before. `PassTest`, `TcpNetworkTest.ACallIsServedThoughManyHostsRepeatItBeforeItArrives` and
`EtcdProxyTest.OverheardCallsKeepOutNeitherClientsNorPeers` need tickets, so they could not be run before. They [fail if parts of the fix are taken out](../planted-bugs.md#fixes-taken-out-again). The test that no caller with a pass is closed to make room now gives its 300 callers a ticket: without one they are just what a recording is.

**Cost.** When over 32 call a port at once, or over 128 in a second, the others need a second connection. Callers through NAT are now protected from their first call, unless each connection comes from another address.

## A ticket for one address

**How it showed.** An independent test of the tickets listened at a stopped node's address, and answered each call with a ticket that another port had given to it. The callers made fresh passes with those, and about 420 for each node kept `halo status` out.

**The fix.** The caller hashes the ticket with the address that it called, and the port with the one that it advertises.
We had turned that down, since a port cannot know all its addresses behind NAT. It need not: nodes and clients learn each other's advertised addresses, and call those.

**Tests.** `TcpNetworkTest.WhoeverListensAtAnotherAddress...` failed before. `PassTest.IsStaleIfItsTicketWasPassedOnFromAnotherAddress`.

**Cost.** Two more hashes for each call. A caller that uses another name for a port, as through a tunnel, shares the quarter of the places that stale passes have.

## What is not mended

- **A flood that is faster than the machine** fills the kernel's queue or the link before any byte of a caller can be seen, and the kernel then drops calls at random. The last row above is near that. A TCP signature (`TCP_MD5SIG`) would move the check into
  the kernel, and was not tried: it fails behind NAT, hashes every byte of every save, and makes a wrong key look like a dead node. It would not help a full link either.
- **A copy from the caller's own address** that arrives before the call itself uses up its pass. The call is then turned away with a ticket, like any stale one in a crowd, and tries again. To do that to every call,
  a stranger must share the caller's address, as behind one NAT, or forge it and see the answers, and could then as well reset the connection. Both calls have the same bytes and host, so only holding each for a round trip could tell them apart.
