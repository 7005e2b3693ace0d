# P41: states piled up while a lost saved step was recomputed

**How it showed.** The check of the promises had found steps that are not kept on the disks. Those that were looked at were [saves before the last](n2-no-fallback-after-the-end.md).
A reading of all that can keep a file then found this, and a test showed it: a run that went back from step 400 to its start had 41 steps on its disks before it had caught up.
A long run would have filled them.

**Cause.** A run that recomputes stores a *waypoint* at each step that it had saved, and needs only the latest. An order to delete spares all that was begun after its moment.
That moment was the last saved step if the running epoch had saved it, and otherwise the end of the epoch before. So no waypoint of the running epoch was ever deleted.

**Fix.** The latest waypoint is the moment, as it already was for the historian's, and each new one brings a new order.

**Test.** `PreviousSave.NoOlderStatesPileUpWhileALostSaveIsRecomputed`.

**Cost.** One more order to the nodes for each waypoint.

**What else keeps a step that is not kept.** By reading: a reader's hold, until 30 s after it has gone; a save that a new founding of etcd interrupted, until a later step is saved, since another side may have
confirmed it; and the waypoint of the latest join, until the next saved step or fault.

## The waypoints of joins

That reading also found that the waypoint of every join stayed until the next save. A node deletes no step beyond the last saved one unless its epoch is closed, since some other record may list it.
No record ever lists a waypoint, so the order now names those that a later one has replaced. That is a new field, which earlier versions ignore.
The test is `PreviousSave.NorDoTheStatesThatAreStoredForJoins*`.
