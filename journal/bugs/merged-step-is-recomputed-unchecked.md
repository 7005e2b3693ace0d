# A step of another history was recomputed unchecked

The manual of 0.2.0 admitted it, and that a run id could recur.

**How it showed.** A kept step from the other side of a `recover` is in no event of the merged history. Once its manifest was lost, nothing checked what was recomputed.

**The cause.** The merge took only its id.

**The fix.** It takes the digest too, from the other history's metadata or from the manifest. Run ids have fifteen digits in place of twelve, the most that a double holds.

**Tests.** `Timelines.AStepOfAnotherHistoryBringsItsDigestThoughItsManifestIsLost`.

**What it cost.** A step stays unchecked if its manifest is absent at the merge and its event has left the metadata. Ids and epochs can still recur, by [the odds in the manual](../../docs/metadata.md#repair): two sides that cannot talk have only chance to tell them apart.
