# `reclaim` never asked an IPv6 address with a letter in it

An independent test against an imitation of the service found it.

**Cause.** The whole URL went to httplib, whose version 0.11.4 takes only digits between the brackets, and otherwise looks the text up as a name.

**Fix.** halo takes the URL apart, and passes the host and the port. It now also takes capitals and dots in such an address, and refuses a port beyond 65535.

**Tests.** `test_reclaim.py`, and [the case](../../tests/cases/reports/reclaim_never_asks_an_ipv6_address.py). **Cost.** None.
