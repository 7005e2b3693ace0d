# The digest: a sum of hashes

*The figures were recorded in 05a0157, and none is of later code.*

**The problem.** Two states are compared by one number. No machine holds a whole state, every layout cuts it
differently, and agents lie in a different order on each run.

| Option | Why not |
| --- | --- |
| One hash of the agents in order of id | Needs a sort across all nodes at every save. |
| A tree of hashes over a fixed grid | Parcels do not follow any fixed grid, so each cell's agents would have to be gathered and sorted. |
| The XOR of each agent's hash | Two copies of an agent cancel, so an agent that is there three times looks right. |
| **The sum of each agent's hash, modulo 2^128** | Chosen. Parts add up in any order, and every copy counts. |

These were settled by argument, not by trial. The hash is XXH3's of 128 bits, so the digest guards against
accidents and not against a forger.

**What goes in** ([src/agents/digest.cpp](../src/agents/digest.cpp)). The hash of an agent's kind, id and position
seeds that of its record, so two agents that swap records change the sum. Messages and voxels are hashed likewise.
Padding is masked, since it may hold anything. All NaNs are made alike, since a NaN's sign and payload depend on
the order of operands, which a compiler is free to choose.

**What it costs.** 72 ns for an agent of `spheres` and 100 ns for one of `cortex`, with the parcel's checks
([save-path.md](save-path.md)). That is about as much as a step. So only saved steps are digested, in the
background, and the ledger's counts stand guard over the steps between them.
