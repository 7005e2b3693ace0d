# A history that has lost every copy

**The problem.** Past ledgers and observables leave the record in chapters of 64 KiB, which are files on three
machines. Seed 13513 of the simulation destroyed all copies of one. The run finished with the right bits, but two
watchers waited for ever. We had promised to recompute what can be recomputed.

**The wrong guess** was that a chapter is like the model: something to keep many copies of. Most of it is a function of
the seed. What is not is small: which steps were saved (the clock chooses them), on how many disks, and the recoveries.

| Option | Why not, or why |
| --- | --- |
| A copy on every node | Makes the loss rarer, and does not keep the promise. Each chapter would cost 1,000 writes on 1,000 nodes |
| The whole history in the record | The record is one value of at most 1 MB, and is rewritten with each save. `epidemic` fills 64 KiB in 1,900 steps |
| Skip the lost part, and tell the client | Simple, but leaves a gap in a stream that is promised to have none |
| Roll the run itself back to before the chapter | Uses the existing recovery, but the run would then repeat *all* steps since, for something that it does not need |
| **Keep an outline in the record, and replay just the lost steps** | Chosen |

Only the last was built. The outline holds the part that cannot be recomputed, as runs of like saves: 998 saves and a
recovery take four entries in the unit test. It leaves out the digests, which at 16 bytes each would fill the record
after some 60,000 saves. So the replay stores each step that was once saved, to get its digest, and costs about what those
steps cost the first time.

**The check is free.** A chapter's name holds the SHA-256 of its bytes. The recomputed chapter is accepted only if it has
that hash, so a client cannot be told two different things about one step. If it differs, the model is impure, and the
client is told that in place of waiting.

**When.** A run does not need its history, so it carries on. The replay takes an idle cluster, or the moment after an
announcement if a client is waiting for the chapter. It is dropped if the chapter turns up.

**Saved steps too.** The final check then showed the same gap for a *kept* step (seed 313669): only the step from which a run
had to go on was recomputed. Such a step is now a draft with one entry, and its old digest is the check.

**The price** is that the text of every recovery stays in the record, which holds 1 MB after compression. A run with many
tens of thousands of recoveries could fill it, and would then stop with its last saved step intact. We have not tested that.

**What the tests found.** A failed repair renewed the coordinator's belief in the copies that it had just failed to read,
so the loss was never seen ([bugs.md](bugs.md)). That applied to pieces of saves too.

## Gaps that cannot be recomputed

A *gap* is a lost chapter or kept step. Its replay needs an earlier state or the run's import, the model, and enough machines.

**The problem.** The coordinator found that out by taking the nodes, waiting 10 s, and putting that one gap off for 30 s. We had twice changed the order
of the gaps, and never asked what an attempt costs. [A review](fault-test-review.md) then had a client wait for an old run with no import and four or more gaps. The active
run took 1,463 s and 133 rollbacks, where it takes 91.7 s alone.

| Option | Why not, or why |
| --- | --- |
| Pause all of a run's gaps for 30 s | The active run would still take a third longer, as it did with one gap (123 s), and for ever |
| Only a pause that grows | The first attempts still cost rollbacks, and a gap would wait minutes after its import had returned |
| Plan the whole launch while the active run steps | That loads the model, and a node holds only one |
| **Ask the inventories first, and let a pause grow for what they cannot show** | Chosen: 91.9 s, and no rollback |

Only the last was built. The inventories are asked every second, so a gap is begun as soon as the missing files are back. A gap that lacks them takes no
turn, and delays no sound gap.

Other obstacles show only in an attempt, such as a model that no node can load, or too little memory. If such an attempt has interrupted the active run, all gaps of its run
pause for 30 s, then 2, 8 and at most 10 minutes. A node that joins cuts the pause to 30 s, and an idle cluster ignores it. **The price:** if that kind of obstacle goes with no node
joining, the client waits up to 10 minutes. And on an idle cluster such gaps still take their turns, of up to 10 s each.

**The new tests found two more mistakes.** A waiting client made the coordinator recompute that run's lost kept steps too, and first, since they had been due
longer. Nobody waits for those, so now only chapters interrupt a run. And the first version also counted failures on an idle cluster, so the pause was at its longest before any client came.
