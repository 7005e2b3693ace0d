# One state machine for all epochs

**The problem.** `Director` ran the active run's epochs, and `Historian` those that recompute what is lost. Each had its own copy of the same
cycle: ask the launcher, commit an epoch's number, watch the members, take stored states, end at a fault. Two fixes in a row (blame for the
coordinator's own broken link, and a node that is too small) had to be made twice. The copies had also drifted: the historian did not wait
for room on full disks, and kept its own list of nodes to set aside.

Now `Director` is that cycle alone, in 100 lines, and `RunJob` and `Historian` are its two `Job`s. They share one `Probation`.

| Option | |
| --- | --- |
| A base class that both inherit | Still two machines, each with an epoch, which must agree that only one has the nodes |
| The replay as a flag of the active run's code | The replay's run need not be the active one, and announces nothing: nearly every function would branch |
| **One owner of the epoch, which calls jobs** | Only one epoch can exist, by construction. The price is an interface of eleven functions |

Each job keeps a `Launcher` of its own, since why it is waiting, and why it last rolled back, are its own.

**Looking for losses** parsed every manifest of every run each second. `GapFinder` parses each once, and looks at the pieces again only when
the record or the copies have changed. An idle cluster therefore does neither. We did not time it. The repairer and the garbage collector
still parse the manifests after a change of the record.
