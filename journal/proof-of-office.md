# Proof of office by the register

**The problem.** Before it answers a client, a coordinator proves that it has no successor. It read its key from etcd, and asked the keepers only whether the store's generation was the latest.
So within one generation the proof was one linearizable read from etcd 3.4, which lacks later fixes of stale reads. That was found by reading.

**Shown.** `Registry.AStaleReadOfTheStoreDoesNotConfirmADeposedCoordinator` gives a coordinator a store that repeats its first answers. On ae355da it is confirmed after its successor has secured a change, and would tell clients an old record.
We have not made a real etcd give a stale read.

**The fix.** The keepers' answer now has the revision of their newest anchor (`Keeper::read_revision`). A successor tells nobody anything before it has secured a change, and the keepers answer with a fresh quorum.
So if that revision is not above the coordinator's own last commit, no client has been told anything that it lacks. It costs no further message or write.

| Option | Why it lost |
| --- | --- |
| Send the coordinator's revision, and let the steward compare | The coordinator's own commit can overtake the request. Under constant commits the proof would keep failing |
| Prove it by a write to etcd | A Raft entry for every `status`, and etcd is still believed |
| Drop the read from etcd | It would save a round trip. But the read can now only end an office, and does so before the successor's first commit. Without it a deposed coordinator holds `stop` and `submit` for longer, and one that is cut off from etcd goes on answering |

**A wrong guess.** The steward first answered with 0 unless the anchor was of its *present* generation. But the write that grants a check can also found the next generation, and a deposed coordinator would then have passed.
The keepers' simulated schedules now check that no read misses a secured anchor, and found that at their fourth seed.

The other reads of etcd need no such care. Every commit is conditional on what was read, and a coordinator that wrongly finds the store empty now fails the proof.

## Errors of etcd 3.6

Its gateway gives `{"code", "message"}`, where 3.4 and 3.5 also give `"error"`. The client took such an answer for a success without a header, so an expired lease was not recognised, and "no leader" was not tried elsewhere.
`EtcdCodec.AnErrorIsReadInTheFormOfEachVersion` fails on ae355da. No build of 3.6 was at hand, so that form is from its gateway's format as we know it, and halo has not been run with 3.6.
