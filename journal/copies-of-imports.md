# An import has three copies from the start

**The problem.** An imported first state is the one thing that no node can recompute. It had two copies, like a save, and rules round that to make two losses
survivable ([l20-import-on-the-same-pair](bugs/l20-import-on-the-same-pair.md)): saves avoided the import's pairs of machines, the save before the last was repaired too,
and `on_fatal_pairs` gave a third copy to a piece whose pair also held the last two saves. Three things were wrong with that.

- Before the first save there is nothing to fall back on. Two losses 7.8 s apart destroyed a `--from` run. The copies that the first loss took were not made again in time:
  repairs wait while nodes restore, and then go at 10 MB/s.
- The third copy was made only if there was room beside two saves (L20).
- `on_fatal_pairs` compared every piece of the import with every piece of two saves, on the coordinator's loop: 8 s on 1,000 nodes by a model of it, against a lease of 5 s.

**Options.**

| | Outlives any two machines | Costs |
| --- | --- | --- |
| Keep the rules, and index the pairs | Not before the first save, nor on full disks | The rules stay |
| Accept with two copies, and make the third afterwards | Not at first, and never if the room is taken meanwhile | Nothing at `submit` |
| Three copies as part of acceptance (chosen) | From the moment that `submit` succeeds | Half as many bytes again of the import, on the disks and from the client |
| Refuse imports on fewer than three machines | Yes | Refuses what users rightly do: the loss of both of two machines takes everything anyway |

The rule is one function, `irreplaceable`: three copies, or one on each machine if there are fewer. Admission, repair and drains all ask it. A local run keeps two, since a third on the same disk
guards against nothing that the second does not. `on_fatal_pairs`, the import's pairs in every plan, and the repair of an imported run's save before the last are deleted.

**Last copies first.** Shortfalls now have an urgency. A piece with one holder goes before all others, unpaced, and displaces a repair that is under way. Only an import's last copy is also
copied while nodes restore: the last copy of a save is being read by that restore, and can be recomputed.

**A repeated `submit` stores a lost import again.** The first idea was to store just the lost pieces under their old names, as is done for the model. That cannot work: `--from` reads its source
from several holders at once, so parcels come in another order each time, and a piece's checksum depends on that order. So the whole import is stored under new names, with the run's own id,
and its manifest replaces the old one if the digest and the number of agents agree; the digest depends on no order. The old pieces that are left stay until the run is forgotten.

**A fault of the first form.** The model of an imported run is admitted with three copies too, and they fell on the same three machines as the import's. If those disks took no entries, the run never began: it had
been the model's "one copy more" that happened to reach a sound disk. `ItGoesOnThoughTheHoldersOfItsImportTakeNone` found it, and `without_entries` now covers the model.

**Drains** wait for the third copy too, and read it. At first they asked for two only; the test of a copy that rotted unseen then passed whatever the drain did, which showed the gap.

**What it costs.** `submit --from` on three nodes of one heavily loaded machine, old and new in turn, so only a large change would show. With 2,000 agents: 0.73, 1.07 and 1.40 s before; 0.64, 0.82 and 0.85 s now.
With 840,000: 2.35, 3.28 and 3.77 s before; 2.89, 2.94 and 4.03 s now. Where the client's link is the limit, expect half as long again.

**The tests.** `test_copies_of_inputs.py`; `ImportedRun`, `ImportOnSixMachines` and `ImportOnFourMachines` in `unrecomputable_saves_test.cpp`.
