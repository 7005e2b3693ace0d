# The observables from before a branch

**The problem.** A treatment arm's series began at its branch, so each plot needed the origin's folder too, and a join by hand. A chain of batch jobs left one piece of the series in each archive.

| Option | |
| --- | --- |
| Python notes the origin's path in the branch's folder | Fails once the origin is moved, overwritten or deleted, and knows nothing of branches that the command made |
| Copy the origin's log segments into the branch's history | The replay job recomputes lost history, and cannot recompute steps before a run's first |
| **Store the rows in the model's description** | Chosen: it goes wherever the model goes, with no change to the metadata |

The rows are stored with the branch's columns, matched by name, type and bins, so a reader has one table. They are capped at 16 MiB, since every node is sent the model.
A branch that cannot read them, or has too many, says so and goes on: they are still with the origin, and no result depends on them.

A first plan had a flag on `halo run` that Python would always give. But then the archives of a batch job, which is where the past is missed most, would have had none.
So every run stores it, and the flag is on `halo export`. That is off, because scripts join the exports of a chain of jobs, and would get rows twice. Python always asks for it.

At first a missing past was told in a note. Python passes on only warnings, so there the series began late with no word, and a sum over it was wrong. It is now a warning.
