# With `encrypt_bulk = false`, whoever could alter packets could alter a model

A review of the documents found it: SECURITY.md admitted it.

**Cause.** Models go by the bulk lane, which that setting left in the clear, and a blob's checksum is no defence against forgery. So someone without the key could run code on the nodes.

**Fix.** Only the halo lane can go in the clear. Saves and imports are then safe too.
A hash of the model in the run's definition would have covered the model alone, and no run of an earlier release. A keyed tag on each message would cost most of what AES-GCM does, in a second mechanism.

**Test.** `TcpNetworkTest.GoesInTheClearOnlyWithHalosAndIfBothWish`, which replaces one that required the bug.

**Cost.** Such clusters, and local runs, encrypt their saves. With TLS records in batches, 4 MB took 42.5 ms against 41.7 in the clear.
