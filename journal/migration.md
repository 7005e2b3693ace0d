# One migration for all that the releases stored

**The problem.** Readers learned a run's schema by loading its plug-in, through the current `abi.hpp`. ae355da therefore refused every run and archive of 02fc94b
("built for another version"), and the next change of that header would have done the same to its own. To put that off, the ABI had stayed at 11 by four optional `dlsym`s and a field hidden in
padding, and the engine stepped old plug-ins: with two older solvers kept in both the engine and the reference, and with code that guessed at the risk of repeated ids in six commands.
It kept their mistakes too. A plug-in of 1c83617 miscomputed 84 of 200 agents, its solver gave 1.20 where the answer is 0, and ids came twice, all with exit code 0.

**The rule now.** An old plug-in is asked for its schema, and for nothing else. All that knows an old format is in `src/migrate`.

## Reading the schema

| Option | Cost | Verdict |
| --- | --- | --- |
| Keep the old headers, and build a small program from each | Two more executables in every package, and two copies of `include/` | No |
| For ABI 4, have the user name the source, and check the digest | No frozen code. But the source must still compile, 02fc94b kept no checksums of it, and many runs have outlived theirs. The digest does not cover names, observables or walls | Kept only for a plug-in that cannot be loaded |
| Frozen copies of the structs that `setup` fills in | 230 lines for both ABIs, of which ABI 4 takes 50 | Chosen |

ABI 4 was expected to be the hard one. Its `World` is a prefix of ABI 11's in all but two structs, and one template reads both. The frozen `Plugin` classes must not be in an unnamed namespace: the compiler
would see that nothing derives from them, and could drop the calls.

## Whether a command writes

| Option | Against it |
| --- | --- |
| Refuse, and name `halo migrate` | Breaks every script that reads old results, and has no answer for a read-only archive or a colleague's folder |
| Migrate in place at first touch | An `export` would lock the colleague's release out of its own run |
| Convert in memory to read, and in place only to write | Loads the old plug-in at each reading, as the releases did |

The third was chosen, and turned out to be the least code: the command in place is the same reading, followed by writing down what was read. So every check comes before the first write, and a folder that is
half migrated is just another input. `resume` migrates only after it has built the model. The first plan was to do so on entry, which would have left a user with no source a run that neither release could continue.

## A node cannot describe a run

The record names the model's blob by its hash, length and seal, and every node must convert its record to the same bytes. A node with no copy of the blob cannot compute those for the described one, and
no node has all the pieces to check a digest or the ids. A second blob under a name that needs no content would have needed its own rules for repair and deletion.
So a node converts only its record, and stops the active run. A client describes the run in memory, as for any other old data, and `halo migrate CLUSTER_FILE` or `resume` stores that.

## Which model is shipped

The record has only the stem of the file's name. A user's edited copy of `epidemic.cpp` is `epidemic` too, and going on with the shipped one would be a wrong answer with no sign. In 1c83617 and ae355da `halo compile`
left debugging sections, which the shipped plug-ins lack, but so does a user's CMake build, and in 02fc94b an unedited copy gave the shipped plug-in's length and symbols exactly. The builds are reproducible, though: `cortex.so` of 1c83617, built
in another folder on another day, had the same SHA-256. So a table of 24 decides, and any other plug-in must be named. It first held SHA-256s of the files, which would have missed
every user of a tarball or a wheel: the packager edits a plug-in's symbol versions and paths. It now holds the linker's build ids, which outlive that.

## Ids

Whether an unsalted run *will* repeat an id cannot be told from its ids ([w2-ids-after-an-import](bugs/w2-ids-after-an-import.md)). ae355da let the doubtful ones go on with a warning, and looked at their last step. It missed twins of which one had died.
Now each gets a salt, at first a hash of all the ids that it holds and [now of its last digest](bugs/old-run-and-its-archive-diverge.md), which goes into its definition. No other code then knows of the matter. The price is that a sound run which 1c83617 began with `--from` goes on with other random numbers. That is still a run of the model, which
one with twins is not. A run whose stored first state has only plain numbers keeps its bits. Twins in the past are looked for once, in every step that is held.

## Order of writes

The described blob goes beside the old one, then each record file is replaced, then `model.so` and `run.json`, then the stamp. `run.json` is not given the salt: it and the records cannot change in one step, and a
folder that was killed between the two would have seemed to hold two runs. `test_migrate.py` kills the command at each rename, and fails each sync, and requires the same files in the end as with no fault.

## What new data showed

Every shipped model was run anew with each release, on three nodes, and then lost a node's folder. All exports agreed, and all went on to their release's digest, except `network`. Three faults came of that and of users' own models.

| Seen | Cause | Now |
| --- | --- | --- |
| No old run with neurites could go on: "their agents differ in the fields of 'Neurite'" | `Segment::path` had been made visible. That moves no byte, but visible fields are listed first, and the lists were compared in order. No frozen run used a library's structs | The order does not count, for `diff` too. Archives of the three models that use the libraries are frozen |
| A node's folder that was away during the migration made the run unreadable, even to `halo migrate` | Only the run's own stamp was looked at | Each node's stamp is |
| A run that clang++ had built went on with g++'s order of draws. An archive took a source with another default | Nothing recorded either, it seemed. But the plug-in's `.comment` names clang, and the schema has each parameter's value | Both are used |

A `-D` that is left out cannot be seen in an old plug-in. Recomputing a window of the last step would show it, but that may take as long as the run did, and a fix of halo gives the same sign. So it is left to `verify --sample`, and the warning names the options.

Replacing a cluster's model held in six trials, two for each release: five nodes, one of them off since before the upgrade, four power cuts of the coordinator or another node during `resume`, a killed client, and then the loss of the record and of one disk.

## What it costs

One run each, on a busy machine, with the files in the page cache.

| | `verify` by ae355da | `verify`, not migrated | `migrate` | `verify`, migrated |
| --- | --- | --- | --- | --- |
| `pond`, two nodes, some hundred agents | | 0.045 s | 0.077 s | 0.042 s |
| `spheres`, 6.75 million agents | 1.38 s | 1.38 s | 1.38 s | 1.56 s |

The migration's time is that of reading the last step once, for its digest. Reading in memory leaves that check out, and so costs nothing that can be measured. Only an unsalted import has all its ids read each time, until it is migrated.

## Two limits

**A forgotten run that returns** is no wrong answer. A node that has a run's entry and files, beside a record of 02fc94b or 1c83617 that does not list it, has the same bytes whether the run was forgotten more than 32 runs ago
or was lost by `halo cluster recover`. To delete it would lose data in the second case. So it is kept, with its true steps; it does not step, and a command without `--run` asks which run is meant.
`ARunThatReturnsWithItsFilesIsKeptButNeitherStepsNorPassesForTheLatest` requires all three.

**Twin ids of which one has died** leave no mark: a save holds only the living, and the counts of births and deaths balance either way. Computing every step again from the import would find them, but that is the
rerun which halo advises. One thing was wrong: that advice was dropped once the run had gone on, although its early steps were as doubtful as before. It now stays with the run.
