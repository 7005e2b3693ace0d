# L5: A folder was locked by its inode and written by its path

The review of 1c83617 found the first cases.

**How it showed.** Nodes that started three seconds before their disks were mounted wrote an empty record over every real one. After
`rm -r a; halo run --dir a`, a run that was still going put its result into the new run's folder. Where `flock` is not supported, two runs shared a folder.

**The cause.** The lock and the first reading were of one folder, and every later write looked the path up again. An error of `flock` counted as success.

**The fix.**
- A node reaches its files through the descriptor that holds the lock (`FolderLock::pinned`, a name in `/proc/self/fd`). No mount, rename or removal
  can make that lead elsewhere. Its etcd has that folder as its working folder.
- What such a node stores is out of its successor's reach, so it looks four times a second, and starts again once its path leads elsewhere. The node of a local run ends instead.
- `halo run` and `halo resume` change their folder in the same way (`RunFolder::change`). They look before they start a node or report success, and ten times a second meanwhile.
- Where a folder's lock is unsupported, or binds one host only (NFS, SMB), a file `halo.lock` is locked with `fcntl`. With no locks at all, the folder is refused.

`openat` throughout would do the same as the pinned name, but needs a second version of every call of `std::filesystem`.

**Tests.** `test_locked_folders.py`. NFS is imitated by `odd_disk.c`; no real server was tried.

**What it cost.** Lustre without `-o flock` is refused.

**A first version** had the local commands check and then act by path. A test that stops one between its first two files showed that to be too little.

**An attack** by someone else found that the lock kept a relative path, which followed a renamed working folder, while the nodes were given the absolute one. It now keeps that.

**Limits.** A node may confirm a write up to a quarter of a second after its folder was hidden; that is one lost disk.

**A bug that the fix brought.** At first such a node exited, and the check of the promises found that against P37: no fault makes a node end by itself.
It now replaces its own process, as after a runaway rule. So disks that are mounted late need no operator. `test_nodes_go_on_with_disks_that_come_after_their_start` shows it.
An attack then found that a drained node, wiped while it ran, went back into service just before it would be switched off. Such a node ends, as before.
