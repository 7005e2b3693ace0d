# The search: no lists kept, three-byte codes, and a seeker in each lane

*The figures were recorded in 5c2f475 and 8371214, and none is of later code.*

The codes are still as told here. The loops have since been [replaced](wide-rows.md).

**The problem.** LAMMPS keeps neighbour lists across steps, which suits slow agents and nothing else. Our
models are born, die and jump, and memory is capped at 350 bytes an agent. We wanted a search so cheap that
it could be done anew in every step.

**How.** Agents are sorted into cells at least one range wide. Each gets a code: its three coordinates in
64ths of a cell, modulo 256. Agents in adjacent cells differ by under 128, so bytewise subtraction is
right, and two multiply-adds give sixteen squared distances. The test is generous by the rounding, which
lets through about 8% too many by volume; the exact test is made later, in binary64, on flat arrays. The
fourth byte marks ghosts, so that two ghosts never form a pair.

Pairs then flow in batches of 256 through four straight loops: offsets, orientation, the model's term, and
integer addition. The compiler vectorises the user's term across pairs.

| Variant | `spheres` | `cortex` | `tumour` |
| --- | --- | --- | --- |
| One seeker at a time, five masked loads | 62.8 | 137.3 | 226.0 |
| **Sixteen seekers at a time, codes permuted from registers** | 56.9 | 134.9 | 196.4 |

(Nanoseconds of CPU for the whole update, both variants sharing one core.) A row has 3.5 candidates in
`spheres`, so the first variant left three quarters of its lanes idle. It remains for AVX2, which has no
such permute, and for searches across kinds.

**Wrong guesses.**
- The first variant's stores have addresses that depend on the last row's count. We took that for the
  bottleneck, and loaded all five rows before storing any: 72 and 97 ns before, 79 and 99 after, on two
  machines. The cores are hyperthreads with busy siblings, and only the number of instructions counts.
- Loops that we believed vectorised were not: one wrote bytes beside doubles, and one was in another file
  than the function that named the instruction set. Together they were 12% of `spheres`, and are now 4%.
- g++ 12 keeps a `const` local struct in memory. `const auto parent = self.find(...)` was written field by
  field and read back whole, which stalls. One `mutable` member took `cortex` from 242.5 to 226.9 ns.
