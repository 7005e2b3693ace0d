# Data layout: records that stay put, rims, and blocks that are a node's own affair

*The figures were recorded in 5c2f475 and c72242d, and none is of later code.*

**The problem.** A step must read neighbours as they were, while each agent changes itself. Two copies of a
256-byte agent would break the memory bar, and copying it once costs as much as half a step.

## What is kept

A block has, for each kind, columns of ids, x, y, z, the user's whole struct, and a dense copy of its visible
fields. Agents keep their places; one that leaves is replaced by the last. Rules change the struct in place.

- To step a block, its positions and visible fields are copied to the thread's scratch, with the ghosts
  round it. That copy *is* the second buffer, and it is the size of a cache, not of a region.
- Other blocks read only its **rim**: ghost rows of the agents within a radius of a face, in 26 zones, one set
  for even states and one for odd. Rows have the wire's layout, so a local rim and a peer's frame are read
  by the same loop, and blocks need no locks.

We considered a second struct for the visible fields, so that a rule that leaves them alone need not touch
their cache line. It would save `spheres` one line in two, but every model would be written as two structs.
The flat struct won on plainness; we did not measure the other.

## Blocks are not global

The starting design had one lattice of blocks, each with an owner. Here a layout is a tree of cuts that may
lie anywhere, and each node cuts its own boxes into blocks, by halving until they hold about 8,000 agents.

- A layout's size follows the nodes, and no node knows another's blocks.
- There is no "block too heavy to share": a cut can go through it.
- Empty space is a few large blocks, and a single cell in a huge world is a short path of halvings.
- The side that faces other regions gets a shell a twentieth of the region thick. With 120^3 regions, 27% of
  the work comes before the halo is sent, where a lattice of 20^3 blocks would put 70%.

The price: a hand-over cuts the changed boxes anew, and copies their agents once.

| Agents in a block | `spheres` | `cortex` |
| --- | --- | --- |
| 2,048 | | 216, 252 |
| 4,096 | 103, 86 | 208, 243 |
| 8,192 | 95, 77 | 212, 252 |
| 16,384 | 97, 76 | |

(Nanoseconds of CPU an update, on two cores of a very busy machine; in each column all variants shared the
core at once, so that they saw the same noise. Run one after another they varied by a factor of two, and
told us nothing.)

## The allocator mattered more than the layout

(Smaller arrays have since moved to huge pages: [memory.md](memory.md).)

`spheres` with 2 million agents needs 272 bytes each, plus rims. Peak resident memory was:

| Allocator | Bytes an agent |
| --- | --- |
| glibc, as it comes | 408 |
| glibc, with huge pages for the heap (about 10% faster) | 414-418 |
| jemalloc 5.3, with or without huge pages | 423-435 |
| **glibc, with large arrays mapped one by one** | 308 |

Columns grow by an eighth and blocks split, which leaves holes that are never quite reused. A mapped array
grows without a copy, its spare end is never touched, and it leaves nothing behind.

## Order within a block

Births arrive at the end of the columns, so a growing block loses its order in space. A block is sorted
along a Morton curve when a quarter of it is new, and blocks take turns. We expected much of this for
`cortex`, and the first profile after it showed no change: stalls in `find` hid everything
([ids.md](ids.md)). Prefetching the linked agents, tried afterwards, gave 212.3 against 212.3 ns and is gone.
