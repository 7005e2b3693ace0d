# L18: the witnesses synced a damaged record

**How it showed.** A bit of the record was changed in the coordinator's process before it was encrypted, as bad memory might. The witnesses synced that record and confirmed it, so a power cut would have left
none that could be read. A developer found it, by aiming at the record a fault with which an independent tester had [stalled a run](h2-lasting-troubles.md#messages-without-a-checksum).

**The cause.** Neither the keepers' messages nor the record had a checksum. They relied on TLS, which cannot see damage that is done before it.

**The fix** is d975f59. Each message of the control and keeper lanes is followed by its checksum, and a wrong one breaks the connection. The record and the entries are compressed with zstd's checksum.
[H2](h2-lasting-troubles.md#messages-without-a-checksum) tells how the cluster then gets past such a coordinator.

**Tests.** `test_the_witnesses_keep_no_record_that_was_damaged_on_its_way` failed before. `TcpNetworkTest.RefusesWhatWasDamagedBeforeItWasEncrypted` and `RecordLog.NoDamagedBitGivesAnotherRecord` test the two
checksums, and each [fails without its own](../planted-bugs.md#fixes-taken-out-again).

**Cost.** Eight bytes and a hash for each such message, four bytes for a record, and version 7 of the protocol. Earlier versions can still read the record.

**What is left.** Damage that is done before a checksum is computed cannot be seen.
