# `halo serve` always asks for a token

**The problem.** A run's folder is private, but on loopback the page gave its results to every user of the machine, which on a cluster is a shared login node.

| Option | |
| --- | --- |
| Ask the kernel who owns the other end of the connection | Only on Linux's `/proc`, and it shuts out Prometheus, which has its own user |
| A Unix socket | Browsers and Prometheus cannot open one |
| **The token that was already needed beyond loopback** | It is in the printed address, so a user does nothing new |

The check of the `Host` header, which stood in for the token against other sites, went. Whoever scraped `/metrics` on loopback without a token must now give `--token-file`, as the manual's example already did.
