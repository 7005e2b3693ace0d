# W2: an import made ids twice

The review of 1c83617 found the first cases.

**How it showed.** A run that imported an export with the same seed had a fifth of its ids or more twice. Each layout then gave other
bits, and `verify` said intact. So did a `--from-step` below the export's, also with runs of other seeds between.

**Cause.** A child's id is a function of its parent's id, the seed and the step. An import starts at step 0, so parents, and the plots of
additions, made the ids that they had made before.

**Fix.** A run has a *salt*, which is added to the step wherever a key is made from it ([semantics](../../docs/semantics.md#random-numbers-and-ids)).
The rule is in `src/output/import/import.hpp`: a salt is kept only by a run that starts from a state of a run with that salt, at that
state's step. Every other import takes a hash of its ids, and no id can have been made with a hash of itself. The hash is of the ids and not of the file,
so that the format and the order of the rows, which depends on the layout, change nothing. Plain numbers need no salt, since no run makes such ids.

A file shows that it is such a state by its *provenance* (step, seed, salt and digest). The import computes the digest before it believes that.

The salt travels in the step because a plug-in makes the keys of additions itself, from the seed and the step. So the plug-ins' interface
is unchanged, and `seed()` is still the user's. A key has 48 bits of the salt, and 32 in the additions of an earlier plug-in.

A plot of an addition acts as a parent with an id that is no hash, so a file could give it to an agent. That is refused.

A run that began with an import before this has no salt, and goes on with its old bits. Nobody knows how its first agents were made,
so a branch with another seed is salted, and `verify` and `--from` look for ids that are there twice.

Such a run could still be resumed, or continued, into repeated ids with no word and exit code 0. Whether it will cannot be told from its ids, since every 128 bits are the id of
some parent's child. So a run whose stored first state came from a file, and has ids that a run has made, is not resumed: `--from` salts it, and says so. That also ends the bits of sound
runs, such as those that imported with another seed.

A run that began with `--from`, an archive and an export do not tell whether such an import lies behind them. Nearly all are sound, as is each job of a Slurm chain, so they go on with a warning, unless their saved step has an id twice.
A run that is active while its cluster is upgraded also goes on.
Whatever reports such a run as done first looks through its last step, and fails if an id is there twice. An id that came twice
in between, and of which one agent has died, is not found; a test that is expected to fail shows that. Finding it would take the imported ids on every node.

**Tests.** `tests/system/test_old_mistakes.py`, `test_continuing.py`, `test_an_old_plugin_that_imports_its_own_agents_repeats_no_id`, and `UnsaltedRun` in `tests/unit/output`.

**Cost.** An import reads its file twice, or three times if it is an export of its step that has been edited. Imports of ids that a run has made give other bits than before,
unless they continue that run. An edited export, and a CSV export of an earlier version, no longer draw their run's random numbers, and say so.
The definition has a new field, and the protocol's version is raised, since a node that ignored the salt would compute other bits.

**What lost.** Salting the seed changes `seed()`, and with it a model's random landscape. Changing ids as the engine receives them
breaks links, since the model has seen them. Counting steps on from the export's needs a file that tells its step, and a data frame does not.

**An attempt to break it** failed: chains of five imports with one seed, at steps that go back and forth, with births and additions.

## Refusing was tried

Three lines made `--from`, `--import` and `resume` refuse every state of unknown origin, where they warn. That ends the wrong answer, and also every sound chain. 1c83617 ran `epidemic` to step 5,
and `--from` that to step 10, as two Slurm jobs do. Nothing was imported from a file, and today that goes on to the reference's bits. With the change, its archive was refused, and so was a `resume` of its folder.
Only another seed went on, with other bits. So every chain of two jobs or more would end at an upgrade, against the promise that earlier saves go on. The change was undone: the bug needs an import with the run's own seed, a later
continuation, and the death of one of the two agents before the last step, and it is warned of. Salting all such runs would change the same sound chains' bits.

This is no proof that there is no fix. An id can only come twice if a newborn gets one of the first state's, so each node could hold all those ids, and look up every birth. That would fail exactly the wrong runs.
It takes 16 bytes on every node for each agent of the whole first state, and a new path for them to the nodes and their restores. It has not been tried.

## An archive cannot tell

For a run's folder the steps are now [computed again](old-run-with-dead-twin-goes-on.md). For an archive no test can exist. We had 1c83617 import two files, with a model in which only founders divide, and all old cells die in the next step.
One file was an export with the same seed, and the other the same with new ids for the children. Only the first run had ids twice, in step 6. The archives of step 8 have the same digest and the same observables, and
differ in what they were given only by the hash of a file that is gone. So whatever refuses the one refuses the other, and with it the archives of ordinary imports. So the user is [asked](../unrecorded-options.md#ask-always).
