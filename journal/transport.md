# Transport: Asio over TCP, or UCX

*The figures were recorded in 3d51bca, 01e5bb1, 0025fbb and 27e2b36, and none is of later code.*

**The problem.** A node sends one message to each of about 26 neighbours in each step, and on the target
machines the same single core pays for the network and for the model. The transport must also outlive
a lost peer, say so in bounded time, and authenticate everyone, since a model is native code.

**The trial** is `experiments/transport/`: a caller and an echo server, one message in flight, 3 s for
each case. `run.sh` says how to run it between two hosts. The Asio cases use halo's own `TcpNetwork`.
UCX is 1.13.1 with the tag API, `UCX_TLS=tcp`, peer error handling and otherwise its defaults. It
sleeps in `poll` instead of spinning, as a node with one core must. No RDMA hardware was at hand, so
UCX's best case is not measured.

## Cost

Loopback on a shared 32-core machine with a load of about 5, one run of each. CPU is the caller's, for
sending one message and receiving one.

| Message | | Asio, in the clear | Asio, TLS | UCX |
| --- | --- | --- | --- | --- |
| 1 kB | round trip, median | 94 us | 120 us | 95 us |
| | CPU | 42 us | 53 us | 46 us |
| 100 kB | round trip, median | 124 us | 325 us | 481 us |
| | CPU per byte | 0.79 ns | 2.68 ns | 2.40 ns |
| 4 MB | round trip, median | 2.4 ms | 11.7 ms | 3.9 ms |
| | CPU per byte | 0.47 ns | 2.57 ns | 0.71 ns |

100 kB is about one face of a 2-million-agent region with the delta codec; 4 MB is a piece of a save.

Between two rented one-core virtual machines, with 60,000-byte packets, after TLS was batched (see below). One run
of each. The machines' tunnel runs on the same core and is not in the process's CPU, so read the round trips.

| Message | | Asio, in the clear | Asio, TLS | UCX |
| --- | --- | --- | --- | --- |
| 1 kB | round trip, median | 0.71 ms | 0.72 ms | 0.71 ms |
| | CPU | 11 us | 15 us | 12 us |
| 100 kB | round trip, median | 1.8 ms | 1.9 ms | 4.8 ms |
| | CPU per byte | 0.33 ns | 0.90 ns | 0.80 ns |
| 4 MB | round trip, median | 41.7 ms | 42.5 ms | 42.4 ms |
| | CPU per byte | 0.19 ns | 0.79 ns | 0.23 ns |

In another round UCX could not connect ("Destination is unreachable"), and Asio's round trips were within 13% of these.

With 1,500-byte packets, between two other such machines:

| Message | | Asio, in the clear | Asio, TLS | UCX |
| --- | --- | --- | --- | --- |
| 1 kB | round trip, median | 0.54 ms | 0.57 ms | 0.58 ms |
| | CPU | 10 us | 17 us | 12 us |
| 100 kB | round trip, median | 2.1 ms | 2.1 ms | 4.4 ms |
| | CPU per byte | 1.05 ns | 1.72 ns | 1.66 ns |
| 4 MB | round trip, median | 58.0 ms | 47.2 ms | 54.4 ms |
| | CPU per byte | 0.53 ns | 1.24 ns | 0.53 ns |

At the size of a halo, UCX's round trip is over twice Asio's with either packet size. At 4 MB TLS came out fastest here,
which shows how large the noise is.

## When the peer goes away

`run.sh faults`, with 1 kB messages in flight.

| The peer is | Asio | UCX |
| --- | --- | --- |
| killed | `broken` after 1 ms | error after 4 ms |
| frozen (SIGSTOP) | nothing in 60 s | nothing in 60 s |
| cut off (all packets dropped) | `broken` after 15.4 s | nothing in 60 s |

Neither can see a frozen process, because its kernel still acknowledges. That is as it should be: a
busy node looks the same. Leases in etcd find frozen nodes. The 15 s are our own `TCP_USER_TIMEOUT`.
UCX has keep-alive settings that we did not tune.

## The choice

Asio. Over TCP, UCX was no faster at any size, beyond the noise, and it has no authentication, so we would have needed
TLS beside it anyway. On RDMA it would probably win; `Network` is six functions, so that door is open.

## Encrypting bulk traffic

TLS adds about **2 ns of CPU for each byte sent and received**. Computed from that, for 2 million
agents on a node: 1.2 ms a step for 0.6 MB of halo, about 1% of a 130 ms step, and 1.1 s for each
512 MiB save. Asio's TLS stream makes a system call for each 16 KiB record, so where system calls are
dear it will cost more than here. Encryption is therefore the default, and a cluster may turn it off for
the halo and bulk lanes. Those connections still begin with mutual TLS (SECURITY.md).

**That warning came true.** On the real one-core machines, whose network charges for each packet as well
as each byte, a 530 MB save took 9.2 s with TLS (8 machines) and 7.0 s in the clear (27). So Asio's stream now does only the
handshake, and `TlsRecords` then seals and opens 256 KiB for each system call. The table above is from
before. CPU per byte on loopback, side by side, on a machine that was very busy (load 170):

| Message | A record at a time | Batched | In the clear |
| --- | --- | --- | --- |
| 100 kB | 2.26 ns | 1.10 ns | 0.28 ns |
| 4 MB | 2.45 ns | 1.82 ns | 0.65 ns |

On 8 other real machines, a last save with batched TLS took 8.9 s. So the gain shows on loopback, and was not shown there.

## Smaller decisions

- **Leaving TLS cleanly.** Asio's TLS layer reads ahead, so a message sent straight after
  the greeting could be swallowed. The caller sends one bare byte, and the other end waits for it.
- **One connection, both ways.** Neighbours call each other at the same moment, so this is the usual
  case and not a rare one. The lower address's call is kept, and the other's queue moves over before
  any of it is written. Greetings are numbered, so that a late one cannot displace a newer connection.
- **Reads** scatter into the rest of the present message and a 4 KiB staging buffer. One call fetches
  the tail of a large message with the next length, or many small messages.
- **One self-signed P-256 certificate** is both authority and identity, so a handshake has no chain to
  verify. etcd's peers insist on host names, so each member signs one more certificate for its own host.
- **etcd's identity is checked on each connection, before the first request.** Checking the cluster id
  in replies is not enough: by then a write would have been applied to the wrong cluster.
