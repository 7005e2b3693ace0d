# Every change from 02fc94b to ae355da

[The journal](status-of-0.1.0.md#the-bugs) lists each bug, with its cause and what its fix cost.

## Results that were wrong

Compile your models again, and run again what one of these touched.

- **Loops over an agent's arrays, with g++ 12.** Its vectoriser miscomputed some plain ones, such as one that keeps the last value to pass a test. Nothing is
  vectorised now, and a model has the same instructions on every processor. Steps take 1.0 to 1.7 times as long. A plug-in built by hand needs `-fno-tree-vectorize`.
  `0.0 - n` is 0 for an `n` of 0. Every inexact function of libm is refused, and so are builtins such as `__builtin_copysign`, and `std::strong_order` of real numbers. Under CMake a file's own pragmas and flags no longer loosen a run.
- **An import of another run's agents with the same seed** had ids twice, and bits that depended on the layout. Such a run now has a salt, and so other bits,
  unless it continues the run that was exported. `halo verify` fails, and `--from` refuses, if an earlier run has an id twice. So does the end of such a run.
  A run that an earlier version began with a file of made ids is not resumed, even if it was sound: `--from` goes on with a salt.
- **An import with `--from-step`** lost the readings and the conditions that had been met, so a trigger fired twice. Exports now hold them, in
  `NAME.provenance.json` or `/provenance`: export again to continue a run.
- **A branch into a model that declares things in another order** swapped its kinds, messages, grids or conditions. They are matched by name.
- **Substances** passed through walls with a `relative_diffusion` at or near 0, and could miss their tolerance elsewhere. Each voxel is now within it. Digests
  of models with substances change, `spheroid`'s among them, and an advance takes 1.7 to 10 times as long, or 30 times with impermeable walls. A saved
  run keeps the earlier solver, with a warning; `halo run MODEL.cpp --from RUN` branches to the new one. A deposit of 0 could make a digest depend on the nodes.
  The first fix still missed the tolerance where decay, sinks or a leak were some 10^12 times slower than diffusion, or after a dose fell on a `fixed` voxel. The solver now bounds its error, and solves such
  equations directly. Other models keep the bits of that fix.
- **`plot.share`** put the remainder of its total into a few slabs of the world, and a sparse population wholly so. First states change wherever the total is
  no multiple of the number of plots: in `spheroid`, and in `cortex`, `epidemic`, `clustering` and `network` when they have several plots.
- **`halo::tgamma` below -170, and `halo::lgamma` near its negative zeros,** lost digits. Their results change there.
- **`chance(p)`** was never true below 1.2e-10. It is now exact. **A cell that was eaten** as its own meal arrived lost that meal. `neurite::Mechanics::tapers`
  can be turned off to keep your own diameters.
- **`halo::log1p` above 1e307** gave infinity. So did `sinh`, `cosh`, `exp`, `pow`, `tgamma` and `lgamma` for some answers above 8e307. No finite result changes.
- **A `setup` that read a file** gave wrong results if that differed between nodes, at a resume or under `--reuse`. A model that can read files or the environment, or needs a
  shared library of its own, is [refused](../docs/repeatable.md#files-and-the-environment). Its saves can be read and branched from, but not resumed.
  **One that changed a global** was wrong from a cluster's second run on. Each run now gets fresh globals.
- **A struct that was both a kind and a message** ran the wrong rules, and now works. Inherited fields, bit-fields, unions and fields that overlap escaped the digest and the exports, and are refused.
- **A rule with megabytes of local arrays** could overwrite other memory. Every thread has 16 MiB of stack, and an overflow fails the run.
- **Another run's result was given, with exit code 0,** by a `submit` that was repeated after `resume --steps`; by `--reuse` or `halosim.run` on a run resumed past
  its ending; from a folder copied over another; by a sweep whose model was edited meanwhile; by a Slurm job with another seed, first state or header than its `latest`, and by
  commands without `--run` after a `submit` was repeated beside an active run, which are now refused. The job's model must be its first word after the folder.
  `halosim.run` returned a stopped run as if finished, and now raises `RunFailed`.
  `--reuse` could report a run that overwrote the one that it had found. Python's `stop` and `wait` returned at once on their own run if somebody else had resumed it.
- **A confirmed run could be denied** after `halo cluster recover` on one side of a partition. A cluster now waits, and says why, once a client or a node's files show that it is behind.
  That includes a later saved step, stop or resume. Saved steps of a run that has no metadata file now hold up all commands until the metadata file returns, or `halo cluster recover` or `halo forget --run N` is given.
  Clients keep their latest runs in `keys/known.toml`, and a watch notes each saved step there before it prints it. A step that is saved anew after an operator gave up a later one is missed too, if it is lost.
- **A run that 1c83617 had forgotten long before an upgrade** could return and stop the user's run, if the metadata was then lost.
- **A repair of the metadata** dropped a confirmed `resume` if the stale side had finished the run, and could let an earlier run stop the one that was submitted after `recover`, or become the latest in its place. Where two sides have each submitted or resumed a run, commands must now give `--run` until the next submission.
- **A branch from the step at which a model had ended its run** counted as done if it was saved at that step and continued from there, as by the next Slurm job.
- **Checks passed too much.** `diff` now reads both states, `verify` reads the disk and misses a node's folder that has gone, and `check` compares observables, births
  and deaths. An export is never put beside parts of another. An observable called `deaths` is exported as `deaths_`. An infinite one is `"inf"` in events, not `null`.
- **The parts of an export** overlapped if the step was recomputed between them. A part is now a slab of space. **A VTKHDF export** gave one array to fields such as `a.b_c` and `a_b.c`.
- **A first state's grid in Python** was turned if xarray had reordered its dimensions, as `mask * grid` does. **The Slurm job** did not see that an import's grids or messages had changed.
  `--reuse` could report a run that was given another last step while it watched, and `verify` did not read an import if a save had its step.
- **`verify --sample`** called a sound archive wrong if its run had begun with `--import` or `--from`. It now refuses such an archive.
- **An SWC export** left out every branch whose parent had died. Each is now a tree of its own.
- **The Slurm job** went on with a model whose header had been edited, if that was found through `$CPLUS_INCLUDE_PATH`. Copy `job.sbatch` anew to have the fix.
- **In Python,** `sweep` merged and renumbered observables such as `layer.2`, and shifted a histogram's bins if its first run had one. A `FirstState` ignored ids that were its frame's index.
- **The archive of a step that a repair of the metadata had kept** lacked the observables since the save before it.
- **`epidemic` and `cortex`** read and wrote outside their arrays if an import had a `health` or a signal's `layer` out of range. The run now fails, and names the agent.
- **A `Run` in Python** answered with the results of the run that had overwritten its folder. It now raises `BadInput`.

## Data that could be lost

- The loss of two machines could take every state of an imported run, or leave only one, which was then deleted for room.
- Copies that were made while only one rack was there stayed in it.
- `halo run --overwrite` deleted the folder's run even if the new one was then refused.
- A failed export destroyed the earlier file if `--out` was a link to it. And root followed its own link to another user's link or pipe.
  A CSV export through a link now puts its grids, messages and provenance beside the link's target, so that every name of the file is imported alike. Remove those that an earlier version put beside the link.
  A VTKHDF export through a link is refused if it would leave the file beside the grids of another step.
  A CSV export with grids or messages is refused if `--out` is a pipe or a device. It had made files beside that.
- A repair of the metadata could give up the only save that was left of an imported run, if its replicas joined late, or one of two saves of the same step.
- Metadata is read back before it is committed. A sweep of about 1,100 runs, or one odd name, had put every run of a cluster out of reach at its next restart.
- A bit that changed before it was encrypted, as in bad memory, could enter the metadata at the voters or in etcd. The metadata and all messages between nodes now have checksums.
- An error in reading is never taken for absence. `--reuse` had deleted a run whose metadata it could not open, and `drain` had released a node that could not list its copies.
- `halo cluster recover` in the middle of an upgrade from 1c83617 no longer loses the runs that only the other machines knew. An upgrade that is undone and made again keeps what 1c83617 did in between.
- `halo cluster recover` waits while a named machine answers it or any node in another version of the protocol, and makes a drained node a voter only if no other answers.
  The systemd unit does not restart a drained node whose folder was removed: install it anew.
- `status` counts no copy on a disk that has come back empty. A disk that damages copies is given them last. Copies that are damaged in different places are put together.
  Saves have **format 3**, with a checksum for each kibibyte: 0.4% more bytes, and earlier versions cannot read them. No copy is written into a leftover that could not be removed.
  **A drained node stays drained when it restarts,** even if its disk took no writes and the metadata was then lost or went back: to use it again, wipe its folder, or remove the file `drained` there.
  It also stays drained if its disk goes back to before the drain, or took no writes and comes back under another name; a node that only takes its name is in service. Data folders have a new file for this, `folder-id`.
- A Slurm job that had lost half its voters, such as one machine of two, archived nothing. It now gives `halo cluster recover` itself.
- `halo cluster recover` no longer needs the machines that it names to be dead, and they may return as they are. An import whose upload it split could be confirmed and then deleted:
  `submit` now stores its files again if etcd is bootstrapped anew meanwhile.
- A node whose folder is removed, moved or mounted over starts again, and reads the new one before it writes there. A local run or a drained node ends. A disk that was mounted late had lost its metadata.
- Repeating `submit --from` gives the run that it made. With `--forget-earlier` it had deleted it. If `--from` names another state by then, it is refused: give another `--name`. `stop` and `resume` act once, even if their answer is lost.
- The Slurm job archives kept steps too, replaces no archive, never moves `latest` back, and works with `--watch` and `--import`.
- A Slurm job lost the kept steps that it had no time to archive after its signal. It now archives them as the run goes on, and `latest` passes none that has no archive.
- halo no longer deletes a user's files in `incoming/`, `logs/`, `keys/` or `nodes/`, and `resume` no longer replaces a cluster's key.
- Errors at `close` count. A run's definition, exports and new folders' names are synced. Of two commands with one `--out`, the second is refused.

## Security

- No code is loaded from the working folder, from another user's cache, or from a stranger's build above a Python script. A compiled model is writable only by its owner.
- An HDF5 import could crash the command, or bring its memory into agents. It is read in a child process, and checked. Filters other than shuffle, gzip and fletcher32 are refused.
- Callers without the key can no longer use up the descriptors or memory of a node, or of etcd, which now listens only behind its node. A flood from many hosts no longer keeps nodes and clients out, even if it repeats true calls, however many and however old.

## Sound runs that failed

- The Slurm job failed with a wheel's `halo`, or if a keeper started just over a minute late.
- Finished runs' histories leave the metadata, which the 19th short run of a sweep had filled. Large histograms are saved before they outgrow a file. A node keeps no descriptor for each setting.
- A `setup` that crashes, exits or loops on a node leaves that node out, or fails the run. `--rule-timeout` and `--memory-limit` now bind it.
- `archive`, `export` and `--from` follow a kept step's copies when machines are drained meanwhile, and an archive that failed can be repeated.
- A slow `setup` no longer has its nodes taken for lost, and a node whose `setup` blocks can be drained. Whatever a model throws, and its call of `exit`, is reported with the step and the place.
- A node with a full disk can be drained while a run lacks a shard. If the disk hangs, the drain says so and heeds `--timeout`. A node whose clock is ahead leaves other nodes' call traces alone.
- If etcd's members run but commit nothing, it is bootstrapped anew on other nodes where there are any. Two faults could keep it on the same three for ever.
- A node that restarts out of etcd's reach rejoins. Voters may come back at other addresses. Names of dead machines hold up no other look-up.
- `halo cluster init` and `halo cluster recover --gone` take an IPv6 host without a port.
- Equal commands with `--reuse` or `--dir-in` may start at once, and `./m.cpp` is the same model as `m.cpp`. An unfinished run is refused if it is given more `--copies`, or another `--save-every` or `--rule-timeout`, which it had ignored.
- These now run: a substance that decays to nothing; a term that divides by its distance on a lattice; a move by `unit` of a faint gradient; a branch with meters that lowers `longest_move`.
- VTK reads grids of one step and of flat worlds. Grids with `/` in their names, and kinds with thousands of fields, can be exported.
- A plug-in that is cut short is refused, or built again. `resume` needs no hard links. `halo serve` may start before its run.
- A new coordinator waits for the nodes that still trust the old one, and a first run for those of `--expect-nodes`. A node that is cut off no longer has clients advise `recover`.
  Local runs keep their ports. The padding of agents and messages is zero.
- A run no longer fails for memory on nodes that together have enough, wherever its agents lie. One that outgrows a cluster from which machines were lost waits for them. A node's default limit heeds `ulimit -d` and `-v`.
- No fault comes back for ever. Disks that refuse shards are avoided, a coordinator whose connections keep breaking passes its role on, and nodes that damage frames or keep restarting under new names are left out.
  A fault that comes back on all nodes fails the run, and so does a rule that takes a fourth node. `world.size` and `world.radius` must be from 1e-50 to 1e50, or a side 0.
- `archive`, `verify`, `export` and `--from` keep their step across a pause or a change of coordinator, and finish on slow links. `--timeout`, if given, also ends `watch`. What a model prints in a destructor goes to standard error.
- A `setup` that ends its process, or crashes in a thread, fails its own run. `reference`, `check`, `verify --sample` and `describe` exit with 1 after a model's crash or `exit`. A model may use `std::jthread`, and must declare `_exit` as an outside call.
- Short log segments of a history are merged: a run had failed after some 17,000 saves. On four machines or more, a run that is done keeps the save before its last, while the disks have room to spare.
- Agent messages and migrants on their way now count as memory, and their buffers are freed: a node took up to three times its `--memory-limit`. A run with many of them may now ask for more memory.
- While a lost saved step was recomputed, every state on the way stayed on the disks. A run now fails within minutes if most nodes keep damaging the messages of its restores.
- An import whose meters are far from their agents runs on any layout. Old saves whose model has bit-fields can be read, without those fields.
- A metered substance in a periodic world, with long moves or thin voxels, no longer takes thousands of times its memory. Its results are the same.
- A first state that is a tiny part of a vast world, comes from one plot, or lies in a few flat layers or lines, fits nodes that together have room for it.
- A drained node whose disk lacks the file `drained` gets no voter's seat at a new address, with a disk that has gone back, or as the second machine after `halo cluster recover`.
- A node that says that its disk hangs gives up its voter's seat at once. It kept it for up to 30 s more, and the loss of one more of four machines then stopped the run.
- `--timeout` also ends a command that the cluster keeps putting off, such as a `halo submit` that waits for nodes. A short one no longer keeps `halo cluster recover` from taking effect.
- `halo cluster recover --gone` is remembered by a cluster that works, and no longer takes effect after it has failed. The last keeper can be drained behind a firewall. The Slurm job goes on if one of its first three machines never starts.
- Hundreds of nodes that call each other at once are no longer turned away. An overflow in a thread that a model starts is reported like any crash, and nothing that a model prints spoils `--json`.
- An export with many agent messages can be imported. Agents of over 64 KiB are saved uncompressed, since coding them took a node past its memory. An SWC export that is killed leaves no trees of two steps.
- A drain that waits for the others' memory goes on waiting when another node is lost, and the node steps again after the rollback.
- A drain of the coordinator waits for the others' memory, where it failed the run, and ends while the run waits for machines. A first save waits for the room that earlier runs give up.
- If the key is shared in a way that `keys/known.toml` cannot copy, that file is readable by all who can enter the folder. It holds no secret.
- The protocol's version is 7: update nodes and clients together. **Let Slurm jobs end before you replace the folder that they use**, or they archive nothing. Jobs that begin with this version outlast that.
- A node with no `--address` takes the one under which `halo cluster init` listed it, also if it is no keeper, or if `/etc/hosts` gives its name 127.0.1.1.
  `submit --from CLUSTER` heeds `--via`. A local run's metadata is made anew if it is damaged, and `watch` tells the recoveries of one that is at rest.
- Two nodes that damage their messages are left out together, a coordinator that does so loses its role, and a run that needs such nodes fails and can be resumed. The saves before the last make way for a repair or a drain, and a drain whose copies find no room says so. A drain moves those saves too, where there is room.
- A node that runs etcd stays in touch when its disk hangs. A local run that is resumed on more nodes gets all its copies. `resume --steps` is refused if it would keep more steps than `submit` allows.
- A closed pipe ends a command with exit code 1. An export that is killed leaves no file of agents beside files of another step. The metrics have `halo_observed_step`.

## Earlier changes

- A run begins, and its submission is confirmed, only when the replicas of its model and import have its metadata file. Otherwise stale metadata could have had them deleted.
- **Nodes join and are drained while the others go on stepping.** The cuts move incrementally, and nothing is restored, unless the coordinator is drained. So a join or a
  drain takes more steps than before, and saves no step. A node that cannot load the model costs no rollback. A drain waits if the other nodes lack the memory.
- `cortex` steps a tenth faster. A node holds boundary layers and wide visible fields only once: `churning_spheres` takes 490 bytes an agent, where it took 860.
  A kind that no rule or term can look at has no ghosts.
- A run goes on with nodes that reach no etcd member, if some node reaches them. Broken links that only saves use are found too.
- A step is [announced only when](../docs/metadata.md) the nodes that hold a whole copy of it have its metadata file, however slow their disks.
  A disk that takes no metadata files gets copies only as a last resort. After a change of coordinator, `halo status` waits until the last step's metadata file is on two machines.
- [Faults cost less](cheaper-faults.md): survivors share a lost region evenly from the first step,
  and a machine that returns after a power cut is no longer set aside. Each node logs what its restore read.
- Imports take a fixed amount of memory, and use `$TMPDIR` to find repeated ids. The solver's grids are saved without a copy. Compressing a save of `cortex` takes a third less time.
- Saves in quick succession no longer fail on disks that hold only two.
- Blocks are larger and sorted by rows, ghosts that change smoothly cost fewer bytes, and the agents of a move travel compressed.
- Many threads make the first state, step large grids and save them [sooner](many-threads.md): each has a heap of its own.
- A colony among distant strays, a model of a few hundred agents on many threads, far moves and large grids are [much faster](awkward-models.md).
  Blocks are cut where they are costly. The balancer follows a steady growth in a few long moves, and remembers machines' speeds from run to run.
- **Saves are [compressed by their schema](../docs/chunk-compression.md)**: an agent of `cortex` takes 67 bytes, where it took 150. The format's version is 2.
  Older saves and archives can be read, but older programs cannot read new ones.
- A save makes no copy of the state, and uses all cores and several links. State may fill two thirds of a node's memory, where it was 40%.
  The saved step waits for the node's own disk. If that disk fails just then, the run goes back to the last saved step.
- A save's cost is forecast from sampled blocks. Saves are a little rarer, and none comes shortly before the last.
- `--memory-limit` takes fractions, such as `3.6GiB`. `halo plan` counts ghosts.
- The balancer no longer chases slow spells, which could keep a run from finishing. Moves take a bounded share of the time, and what is on its way
  counts against memory.
- The balancer [sizes unequal machines earlier](sizing.md), and no longer stays wrong about a machine after one odd measurement. It does not
  rely on the few machines that are far faster than the rest, answers a sudden load sooner on up to 32 nodes, and makes room
  in time for a small clump that grows fast, which could stop a run for memory that the cluster had.
- Two sides of a cluster that have both gone on become one when they meet.
- Three ways to lose the metadata of runs are closed: `halo cluster recover` at a voter that had been away, voters that shared a `--machine`,
  and an old disk beside a wiped former voter. `recover` now takes 20 s, and every missing node that was not drained must be named to it.
- `halo cluster init` lists all the nodes that it is given, and the cluster calls on them. Clients get past dead addresses in under 2 s.
- **A pair term with a local array gave wrong results**, and `double(int(x))` could be -0. Rebuild plug-ins, and run such models again:
  a run that is resumed keeps its old plug-in. No shipped model's digest changes.
- `halo reference`, `halo check` and `halo verify --sample` run a second, [plain build](../docs/compiling.md#the-plain-build) of the rules, which
  each plug-in now carries. They warn if it has none. A pragma or an attribute that loosens arithmetic is refused.
- A model that leaves the processor's floating-point mode changed now fails. Intrinsics that set or read that mode, or that approximate, are refused,
  and so are doubles on the x87.
- `std::fmax`, `fmin`, `copysign` and `signbit` are refused: write `halo::` for `std::`.
- `tests/system/compare_models.py` writes [random models](random-models.md), and compares their runs with the reference.
- A client that waits for a history which cannot be recomputed no longer slows the active run.
- A coordinator that can send no large packets could keep its role, and hold up the run. It now makes way.
- A node that fails soon after joining no longer costs the steps between the last saved step and its joining.
- A substance's solver finds the answer for perfect sinks, such as a clearance of 10^6. Where a voxel's clearance is over 1,024 times
  its other losses, results differ from those of earlier versions, within the tolerance. No shipped model has such a voxel.
- Runs [outlive the loss of every voter's metadata](../docs/metadata.md): each node keeps their metadata files, and deletes only what
  a commit names. `halo cluster recover` rebuilds lost metadata, and needs no `--gone` for that. Run ids have twelve random digits, and epochs leap after a restart.
- **A run that continues `--from` the step at which its model ended it makes no step**, so a batch job may be queued twice. Branches and
  `halo resume --steps` still go on, with a warning. `--reuse` recognises a run that its model has ended.
- A run goes on [whichever links are broken](../docs/faults.md), if enough nodes still reach each other, and without nodes that cannot load its model.
  Kills from outside are no longer blamed on a grid's functions.
- Blocks step on their own, so a node's inside may be several steps ahead of its border or behind it. Boundaries move a little
  in each step, and stop nobody. A region is always one box. `world.allow_long_moves` lets one kind go far, in some steps.
- **`cortex`'s digests from g++ builds of earlier versions were wrong at larger sizes** (seen from `scale=0.3`), also those of `halo reference`.
  g++ 12 [skipped the rounding](skipped-rounding.md) of doubles that go to floats and back, and could do so in your own models too.
  Run again whatever must be exact. Everything is now built with `-fno-tree-slp-vectorize`, and a plug-in that skips a rounding is refused.
  Plug-ins must be rebuilt.
- The [live page](../docs/live-page.md#the-tissue) shows an even sample of the whole tissue, with neurites as lines and cells at their size.
  It has cuts, grids, a filter by kind, a slider over kept steps, and a finished run's costs. `--sample-bytes` is gone.
- A copy that cannot be read, for any reason, no longer counts, also after a restart. `halo drain` has the remaining copies read before it returns.
- A restore no longer fails because the replicas' processors are slow.
- **Security:** root's commands no longer follow links that another user has planted in `keys/` or beside an `--out`. `halo node`, `run`
  and `resume` refuse root a folder that belongs to another user ([more](../SECURITY.md#running-as-root)).
- A node that keeps failing, cannot pass large packets, or is too small for its share is left out, and `halo status` says why.
- Bootstrapping etcd anew no longer costs a rollback. `recovery_s` now covers the whole stall, also when the coordinator was lost.
- [Notebooks](../python/README.md): a model may be a string or a `%%halo` cell, `dir` is optional, the same run is reused, and
  there are `picture`, `animation` and a progress bar. `halo run` has `--reuse`, `--overwrite` and `--dir-in`.
- **Changed in Python:** `agents` returns a DataFrame (`arrays` gives the dict as before), `grid` an xarray DataArray, and
  `sweep` an xarray Dataset (`to_dataframe()` gives a frame).
- [Debugging a model](../docs/api.md#debugging): what it prints is shown with its agent and step, a crash names the line, and
  halo's hint comes before the compiler's errors for common mistakes.
- [Substances](../docs/substances.md): diffusion at any speed and any time step, rates that act throughout a step, steady states, vessels,
  a condition for each face, reactions, and meters that tell a cell what it took. Plug-ins must be rebuilt.
- A grid with more than four sub-steps exchanges narrow margins several times a step, in place of one wide one. Its bits are the same.
- [A wheel](../docs/install.md) installs halo with pip, without root or a compiler, on glibc 2.28 and Python 3.9 or later.
  The tarball is as portable. Both compile models with a g++ of their own, unless `HALO_CXX` names another.
- Libraries of [cells](../docs/cells.md) and [neurites](../docs/neurites.md), with the models `spheroid`, `monolayer` and `network`,
  their [validation](../docs/validation.md), and [a guide for users of PhysiCell](../docs/from-physicell.md).
- `cortex` has 22 biological parameters. Their defaults change no bits.
- Kinds and messages can [nest structs](../docs/api.md#parts). `self.every(n)` runs part of a rule every *n* steps.
- [Experiments that react](../docs/api.md#experiments-that-react): rules read earlier observables, and a model adds agents, doses a grid
  or ends the run at a step or on a condition.
- A rule that loops for ever (`--rule-timeout`), takes all the memory, crashes or gets its node killed fails its run, names the
  agent, and leaves the cluster usable: see [docs/faults.md](../docs/faults.md#when-the-model-is-at-fault). Plug-ins must be rebuilt.
- `halo serve`: a [live page](../docs/live-page.md) of a run, and metrics for Prometheus.
- `halo plan` estimates a run's memory, disk and machines, and `halo doctor` checks a machine.
- [A guide to running a cluster](../docs/cluster.md), with a Slurm job, an `mpirun` script and a systemd unit.
- Saves take half the processor time, and a last save half as long. More models' saves are compressed.
- A save is spread over the time until the next one, so that it disturbs the steps less.
- The balancer weighs a move against what it costs on a real network.
- TLS takes less processor time. This changes the protocol: restart all nodes together.
- `halo resume --cluster` takes `--watch`.
- With too few disks that have room, a run waits, and no longer rolls back every few seconds.
- The main job is 2.8 times as fast with AVX2, and `cortex` 1.6 times on one core with AVX-512
  ([figures](earlier-performance.md)). Plug-ins must be rebuilt.
- Saves take less processor time, and the last one uses all of a node's threads.
- Deposits into grids are summed on all threads.
- Warnings, on standard error, as `warning` events and in Python: for the compiler's `-Wall`, a first state with no agents,
  an uptake too large for a grid's step, and `halo resume` of a model that has been edited or has failed.
- `nearest`, `min`, `max` and an exact `sum` over neighbours. They, `any` and `count` skip the sort, and a plain loop is up to
  1.8 times as fast. With g++, `halo::exp` and the like are vectorised in pair terms. No result changes.
- For models: `give_birth_at`, `halo::inclusive` ranges, `seed()`, pair terms that return integers, and populating from a
  lattice, from a list of places, or with numbered agents.
- `halo check` compares the builds of g++ and clang++.
- Reading a neighbour or a message that is not there, `pick(0)`, and reading a pair sum with a term that is NaN or too
  large are errors that name the agent and the step. `sum_or_nan` gives the NaN that `sum` used to.
- Only their owner can read saved data, the keeper's state and archives.
- Fixed: the README's model gave different results with g++ and clang++.
- Fixed: `halo run` into a used folder advised `halo resume` even for another model, or for a run that had failed.
- Fixed: `halo serve` buffered a request of any length, and an HDF5 import could read other local files.
- Fixed: a part of the history, or a kept step, that had lost every copy stayed lost. Both are now recomputed.
- Fixed: a disk that hung for good made every save late, and kept its seat among the voters.
- Fixed: a client did not count the copies on a draining node.
- Fixed: two identical submissions with `--from`, or one that was killed and repeated, could destroy the imported state.
- Fixed: the model could lose every copy unnoticed. Every node of a run now keeps it, `halo status` warns if none has it,
  and a repeated `halo submit` or a local run's `model.so` brings it back.
- Fixed: with thousands of kept steps etcd took a gigabyte, and saves grew slow. A local run no longer leaves etcd's log behind.
- The interval between saves follows the faults that a run has met, and a save comes soon after each.
- The save before the last stays where the disks have room, on other pairs of machines. Losing both copies of a shard no longer
  sends a run back to its start.
- Nodes look for damage in idle copies, and restore from the nearest copy.
- Fixed: the files of interrupted submissions, and of some forgotten runs, stayed on the disks.
- The etcd member of a machine that falls silent is replaced in about 10 s, and no longer after 90 s.
- Fixed: a node that restarted just after another had rejoined etcd could cause a needless bootstrap of the store.
- Fixed: `halo resume` on fewer nodes kept a dropped node, or recomputed a saved step, if a copy had been left half written.
- Fixed: keepers that had all been wiped bootstrapped an empty cluster, which the survivors joined. A cluster is now
  [bootstrapped once](../docs/metadata.md#a-cluster-is-bootstrapped-once): to start afresh, run `halo cluster init` again. A first start no longer waits 1.5 s.
- Fixed: `halo drain` released nodes that still held the metadata of runs, ran etcd, or had copies on a disk that hung.
- Fixed: after two voters' disks were wiped, a node that had been paused meanwhile could overwrite confirmed metadata.
- [Every machine can be replaced](../docs/draining.md). Nodes and clients keep `keys/known.toml` up to date,
  and `halo node` takes `--via`. The systemd unit may now write in `keys/`.
