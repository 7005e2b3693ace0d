# Which release made a step

**The problem.** A run had one model and one salt. An upgrade replaced them, and so rewrote the past: sound steps failed `verify --sample`, lost ones could not be recomputed, and `--reuse` gave old results as new.
Worse, recorded rows have no digest, so lost ones came back with the new arithmetic, unnoticed.

**The record.** The definition lists its `upgrades`, each with its first step and release, and the plug-in and compiler of the steps before. `engine_version` is the release that began the run. The release decides the arithmetic, so `results_version` is not repeated there.
The list is in the definition and not in the model's description, since the coordinator needs it and reads no description. It is written in the commit that replaces the model. No list means no upgrade, so nothing has to be migrated.
A run of 0.1.0 that 0.2.0 took further has no mark of that step, and all of it counts as 0.1.0's.

| What follows from it | Why |
| --- | --- |
| The last step before an upgrade is kept | No earlier state need lead to the later steps |
| Files of earlier releases get an import's copies | Nobody knows whether they can be recomputed until it is tried |
| Rows beyond that step are dropped | A killed run may have recorded steps that the new plug-in computes anew |
| An epoch that starts before that step replaces no lost rows, unless a trial has passed | Its rows are listed before its digest is compared |

**Recomputing.** The options for a lost part of the history or the recording were:

| Option | |
| --- | --- |
| Keep the old plug-in, and step it | Needs every old engine: see [migration](migration.md) |
| Never recompute across an upgrade | Loses data of the many models whose bits are unchanged |
| Compare the digest before each segment is listed | A segment may end at a checkpoint that has no digest, or its digest may be in the lost history |
| **A trial: step to the next held save, store nothing else, and compare its digest** | Chosen. It takes the steps twice, but leaves the replay itself as it was |

An equal digest does not strictly prove that the steps before were equal. A difference would have to vanish from every agent and voxel.
