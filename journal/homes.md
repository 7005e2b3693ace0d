# A home for threads and memory

**The problem.** A server of 64 to 128 cores has several NUMA nodes. Any thread took any job, and all threads took pages of slots from one pool, so every huge page held agents from all over the region.
Not even the kernel's own balancing can place such a page well.

**Nothing here has been timed,** since every machine that we had shows one NUMA node. Tests give the threads made-up ones.

| Option | |
| --- | --- |
| One node process for each NUMA node | It works, but users must arrange it, and it costs ghosts and waiting |
| TBB's arenas with NUMA constraints | They need hwloc at run time, and a thread of one arena cannot help another |
| `mbind` for each page of slots | A page is 4 kB of a huge one |
| **Homes** | Chosen |

- Threads get homes only if they do not fit in one NUMA node. Fewer are left to the kernel, which knows what else runs there. Each is confined to its home's cores, not to one core.
- Blocks are numbered in the order of space, and each thread owns a run of them. It takes jobs of its own home first. Preferring one's own jobs to more urgent ones [cost nothing](full-machine.md) on one NUMA node.
- Slots are lent from extents of 131,072, whose ids fill one huge page. An extent belongs to one home, and lies where it is first written.
- A block's owner changes as others are cut, and a restore fills blocks from any thread. So a sort exchanges the pages that belong to another home, and then copies the private columns too. The first state of an epoch is sorted.

Grids have no home, and an arena of private columns may still borrow another's gaps.

## Locks

No block's job takes a lock of the whole node in every step, with one exception: in a step with far moves, blocks add to the far frames under one lock.
The pool of pages is locked once for each 256 kB that a thread takes, and when pages are given back. The schedule is locked a few times for each stage, frame and saved chunk.
