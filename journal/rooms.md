# Each part has a layer of its own

**The problem.** `src/cli` had 15,549 lines and held four programs: the commands, the batch driver, a node's watchdog, and the judges of branches and upgrades. All were in one namespace and one target,
so any file could use any other, and they did. The cluster's connection, the job's tasks and the preparing of a run each included CLI11, and the archiver called a function of `halo cluster recover`.

## The layers

| Layer | Job | Uses |
| --- | --- | --- |
| `host` | This machine: cores, memory, user, locks | `cluster` |
| `watchdog` | Ends a model's call that has gone wrong | `host` |
| `report` | Sentences, events and the progress bar | `cluster` |
| `access` | Reaches a run in a folder, an archive or a cluster | `host`, `report`, `migrate` |
| `local` | Computes a run on this machine | `access`, `watchdog` |
| `upgrade`, `branch` | The two judges, neither of which knows the other | `local` |
| `scenario` | From what was asked to a submission | both judges |
| `batch` | The driver of a job | `scenario`, `job` |

`src/cli` is left with 4,500 lines. The move added about 200, which are headers and includes. `tests/system/test_layers.py` compares every include with `src/CMakeLists.txt`, since static libraries link whatever is included.

| Question | Chosen | Lost |
| --- | --- | --- |
| Where do the structs of options live? | With the code that reads them. Only the functions that bind them to flags stay in `cli` | In `cli`, with a second struct below: a job makes `ScenarioOptions` itself for each fallback |
| How do lower layers print? | `EventPrinter` is a low layer | An interface, which would have had one implementation |
| One layer for `job` and `batch`? | Two. `job` links only `platform`, so nothing in it can do I/O unseen by its simulation | One folder with two halves |
| Namespaces? | `halo`, as most layers have; `halo::batch`, since its `Clock` and `Cut` are taken | One for each layer, and a prefix on most names |

Two things could have gone wrong unseen. `halo::Connection` was already a class of `platform`, and the linker would have merged the inline functions of the two, so the commands' is now `ClusterConnection`.
And the program's own `pthread_create` is now in a static library, from which the linker takes only what is called. `--undefined` makes it take that.

In `halosim`, `Run.branch` starts a run, and starting a run makes a `Run`. That circle is in the interface, so both are now in `runs.py`.

## What knows of earlier releases

Three conversions moved to `migrate`: what jobs of 0.2.0 did not note (`released_jobs`), the names of that release's images (`released_datasets`), and the ancestry of a run that recorded none (`released_ancestry`).

Nothing was found that exists only so that old programs run. The nearest are `--past-treatments`, and `--watch` and `--forget-earlier` of `halo job`, but the manual of 0.3.0 offers all three.

These stay where they are:

| Files | What they know | Why they stay |
| --- | --- | --- |
| `output/late_salt`, `agents/seed.hpp`, `output/saved_run`, `cluster/client/model_replacer.cpp` | A run of 0.1.0 gets its salt at a later step | Stepping, imports and exports need the salt, and all lie below `migrate` |
| `output/import/`: `csv_files`, `hdf5_rows.cpp`, `import.cpp`, `columns.hpp`; `output/tables/`: `provenance.hpp`, `scalars.hpp` | Old exports have bare ids, no list of files, or settings as attributes | An export is the user's file, and is never converted. The importer tells its age while it reads it |
| `output/export/`: `files_beside.cpp`, `export_swc.cpp` | Old exports have no seal | An export must know which files beside it it may replace |
| `output/recorded/archived.cpp` | A job of 0.2.0 did not note where its rows begin | The archive's writer gets such a run straight from restarted nodes |
| `output/stamp` | Which formats a release opens | It owns the stamp's format, and `migrate` asks it |
| `cluster/identity.cpp`, `model/sources.cpp` | Old releases spelt floats otherwise, and listed their own headers as the model's | These compare two runs or models. No rewriting of one side would do |
| `keeper/known_cluster.cpp` | An old file has no checksum | Clients read it from folders that they may not write |
| `cluster/upgrades`, `cluster/metadata.cpp`, `model/description.cpp`, the replay job, `run.proto` | Which release computed each step; the refusal of what is not converted | That is a fact of today's runs, and names no release's format |
| `upgrade/renewal.cpp` | A run of 0.1.0 may have had an id twice | It computes steps again, which needs `local` |
| `batch/left_steps.cpp`, `report/event_printer.cpp`, `branch/ancestry.cpp` | A field that old runs lack | One condition or one sentence each |

`access`, `upgrade` and the commands also call `migrate`, and know no format themselves.
