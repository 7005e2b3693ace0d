# One lock for folders and outputs

**The problem.** Folders were locked with `flock`, and with an `fcntl` lock on a file only on NFS and SMB. On GPFS `flock` succeeds and binds one host, so `halo run --overwrite` on a second host
deleted a live run. Lustre with `localflock` does the same with both kinds of lock. Outputs used `flock` alone, and went on without it if it failed. HDF5 took a third lock, and failed where `flock` does.
All of this was seen with a stand-in for those file systems, by `LD_PRELOAD`. No real Lustre or GPFS was at hand, so the table in `file_systems.cpp` follows their manuals.

**Options.**

| | Binds other hosts | After a kill |
| --- | --- | --- |
| `flock` on the folder | Not on GPFS, NFS or SMB | Free at once |
| `fcntl` lock of the process | Yes | Free at once. But closing any descriptor of the file drops it, and two locks in one process do not meet |
| `fcntl` lock of the open file description (chosen) | Yes, unless the mount says otherwise | Free at once, or when the server gives the host up |
| A file that is made exclusively | Everywhere | Stays, and nobody can tell whether its maker lives. Nodes are killed as a matter of course |
| A lease, renewed in a file | Everywhere, if clocks and pauses are bounded | A paused holder goes on writing |

A mount on which `fcntl` locks are local cannot be found by trying: the call succeeds. So the table reads the mount's options, and a folder there is refused with the option to change.
Lustre must show `flock`; the absence of `localflock` is not enough.

**Outputs are not refused there.** That would leave such a site no way to get a result out. An export is short and attended, so it takes the fourth option, and names the file to remove if it was killed.

**Wrong guesses.**

- That `flock` could go altogether. A file can be removed, by a user who takes it for a stale lock or by a cleaner of `/tmp`; a lock on the folder cannot, and `systemd-tmpfiles` respects it. It also keeps out a process of 0.1.0. So the
  folder is still marked with it where that works, and a holder whose `halo.lock` has gone counts as displaced.
- That a lock's file can always be made. A node whose disk is full or read-only must still start and serve its copies. On storage that no other host reaches, the mark is then enough.
- That HDF5's lock is useless on reading. It tells of a program that is still writing the file, so it is dropped only where `flock` fails.

**Removing the file.** The holder removes it, and a newcomer checks that its locked file still has the name. On NFS [that is not enough](bugs/two-holders-of-a-lock-on-nfs.md).

**The tests.** `test_locked_folders.py`.
