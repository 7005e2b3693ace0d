# N1: The files of an interrupted upload stay

**The bug,** which is [mended in part](#what-the-manifest-tells). If a power cut or `halo cluster recover` interrupts a submission, and its client dies or had already handed the run in, its files stay until
`halo forget --run N`. The coordinator's log gives N. Nothing is lost but room. `test_an_upload_that_a_power_cut_interrupted_is_deleted_unasked` shows it.

**Cause.** A later branch of the record never abandons an upload of an earlier one. That is half of the fix of [L4](l4-recover-beside-living-machines.md).

**Why the other half does not free it.** Take a cluster that confirms the run, and whose holders' disks then go back to the upload while the nodes with the entry are away.
What is running is, bit for bit, a cluster whose upload was cut short. Whatever deletes the files in one deletes a confirmed import in the other, which
`test_holders_whose_disks_go_back_to_the_upload_do_not_delete_the_import` plays. Only somebody outside the disks can tell them apart.

**What was mended.** The client can, if it lives and has not handed the run in. It then says so, and the files are deleted.

A cluster's very first upload was also taken for inherited if its commit was refused and then made again in the same store, although no branch had begun.
`Registry.TheFirstUploadIsInheritedOnlyIfItsStoreHasBeenLeft` shows that. Seed 900001429 of the simulation found it.

**What could still be mended.** If etcd is founded anew by witnesses that have run without a break, as after a pause, the record cannot be stale, and its uploads
could stay its own. The keepers would have to carry that certainty through all later foundings, and a mistake there deletes a confirmed import. It has not been tried.

We looked at it again, and changed nothing, since we could not show it safe.

- **A power cut cannot be mended.** Every witness has restarted, and so may have an old disk. That is the case above.
- **For a pause, the latest founding does not tell.** Let the disks go back to the upload, and etcd be founded anew. Let a pause then end that generation before any coordinator has committed in it.
  The next founding is by witnesses that have run without a break, and its record is the stale one, with the upload not yet marked as inherited. So the doubt would have to be
  part of the register's value, and outlive every change of steward and witnesses. That is a change to the Paxos and its Spin models, to gain only room that `halo forget` frees.

## What the manifest tells

A client now stores its import's manifest after the last shard, and only then hands the run in. So the disks do tell an upload that was cut short, which is nearly every interrupted one, from one that may have been confirmed.
Its files are deleted if all of this holds: the metadata itself once listed it as an upload, and has given it up; every node that the keepers have ever listed is a member, with a disk that works; and none has its manifest, a save or its metadata file.

A confirmed run could be harmed only if every one of those disks had gone back to before the upload was complete, while machines that joined later are away with the manifest but without some shard.
Disks that go back a moment further have lost that shard anyway.

After `halo cluster recover`, or a drain, some listed node is away for good, and the files stay as before. So does an import that was complete. That is a limit.
