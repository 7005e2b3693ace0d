# Restores, imports and exports in fixed memory

**The problem.** A machine of 4 GiB and 8 GiB of disk is to hold 6 million `spheres`, and outlive a neighbour. Saves [already stream](streamed-saves.md). We measured
everything else that reads or writes a state. All figures are peak resident MiB, on one machine.

## Restores needed nothing

A restore has about 23 MB of parcels on their way, and the old state is freed before the new one fills. We had expected growing columns to overshoot, and they do not.
In [recovery_trial.py](experiments/recovery_trial.py) one node is lost:

| | Agents on a survivor | Stepping before | Restoring | Stepping after | Fullest disk |
| --- | --- | ---: | ---: | ---: | --- |
| `spheres`, 4 nodes to 3, before these changes | 7.1 million | 1,591 | 2,111 | 2,116 | 7,933 of 8,192 |
| `spheres`, 4 to 3 | 7.1 million | 1,588 | 2,094 | 2,111 | 7,671 of 8,192 |
| `churning_spheres`, 4 to 3 | 2.5 million | 1,438 | 1,871 | 1,858 | 4,445 of 8,192 |
| `spheres`, 8 to 7, at a quarter of the size | 1.8 million | 533 | under 604 | 606 | 2,022 of 2,240 |

Seven survivors of eight would hold 6.9 and 2.3 million. Peaks were read every 2 s, so "restoring" may include the first step. We stopped the first row's run ourselves. So we did an earlier one of the second, with the same peaks, after it had made
only four steps in 50 s. The machine's load was 85 just then, but we did not prove that to be the cause.

Among three survivors, one took both others' replicas, to judge by how full its disk was. A full holder refuses, and another is asked.

## Disks that hold only two saves

A save of 6 million `spheres` takes 3 GB of each disk, with its replicas. The save before the last already gave way. But it was deleted a second or two after the commit,
and a save that was waiting began at once, found no room, and cost a rollback. Now, if the disks lack room for two more saves, the next is planned only once no node lists the old one, or after 10 s.
Each node also reports its free room as soon as its part is stored, since a figure from before the save had let a third one stay.

A state that is stored only to let a node join is a third save, if `--save-every` is given. In the first row it filled a disk, and the run went back to its last saved step and on.

## The solver's grids

They were copied all at once, by one thread. Now each 2 MiB is a job of its own, which waits for the disk as blocks do. Each parcel also has its own box, where it had the region's, so a restore fetches only those that it needs.

| `oxygen` with 15.6 million voxels, on one node | Stepping | With a save |
| --- | ---: | ---: |
| Before | 974 | 1,129 |
| Now | 968 | 1,007 |

## Imports and exports

These run in the client. With `spheres`:

| | 3.9 million, before | Now | 16 million, before | Now |
| --- | ---: | ---: | ---: | ---: |
| `--import` of HDF5 | 693 | 398 | 1,073 | 410 |
| `--from` another run | 447 | 254 | 474 | 274 |
| Export as HDF5, which is unchanged | 169 | 179 | 210 | 216 |

VTKHDF took 194 and CSV 277 for the smaller state.

An import kept 32 bytes for each agent, to find repeated ids. They are now sorted in batches, and merged from a temporary file. It also held each batch of 128 MiB four times: as rows,
as parcels, as the part to send again after a failure, and as the copy being sent. Parcels are now packed as they are asked for, and parts are of 64 MiB.
The batch stays large: in a file of random order each batch covers all of space, so a smaller one makes every node read more parcels.

An import still holds all messages, and a bit for each voxel. SWC holds 64 bytes for each agent.
