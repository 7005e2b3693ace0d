# Saves and repairs ranked the places of copies apart

A review of the fixes for mixed storage found it. Each new rule had to be written twice.

**The fix.** `BestPlaces` decides which nodes can take a copy, and which of them are best. Saves, imports, repairs and sketches use it. The reconciler adds what only it knows, as drawbacks.

**What stays apart.** Among equals a save goes round the nodes, and a repair draws by hash. After a failed save, `place_by_room` names first choices for all parts at once, which is packing and not ranking; `BestPlaces` adds what those lack.

**Tests.** Those of placement, unchanged. `MixedStorage.ANodeAllowsOnlyItsOwnMemory` needs one rule in both. **Cost.** None.
