# An import that is submitted again can stay stored twice

**Open.** The simulator found it, with the seeds 110920585, 110920995 and 600920140, which now pass only because their schedules have shifted. `cluster/import_stays_stored_twice` shows it. It costs room until the run is forgotten, and nothing else.

**Cause.** If an import has lost every copy of a shard or of its manifest, the same `submit` stores all of it again, under new names. No order ever deletes a file of epoch 0, since it cannot be recomputed.
So the old shards stay; or the new ones do, if the old import becomes whole before they are handed in.

**Weighed, and not built.**

- Delete what the listed import does not name, once that is whole. Two sides of a `recover` may each list another one, and then each deletes the only import of the other.
- Name shards by their content, so that both are the same files. A part's number has 30 free bits, too few to rule out two contents under one name, and a source may give its chunks in another order.

**Left to try.** A commit that names the superseded upload, which a merge carries along, and after which that upload is never admitted.
