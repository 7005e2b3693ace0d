# Questions about the neighbours that need no order

**The problem.** Models that others wrote used `any`, `count` and plain loops, and not pair sums. With 50 neighbours, `any` took
670 ns an agent, where a pair sum that reads every neighbour took 275. In the profile of a loop, sorting was 41% and writing each
neighbour's offset 19%.

All times are processor time on one pinned core of a Xeon with AVX-512, from [step_timer.cpp](experiments/step_timer.cpp) on
`bench/models/questions.cpp`. The machine was loaded, with about 60 processes for 32 cores. `bench/questions.py` makes the same table from whole runs.

## When may the sort be skipped?

`any([&](auto other) { return self.chance(other->load); })` is a natural rule, and so is a test that notes whom it has found. In
both the order shows, and an order that depends on the layout would break the first promise in silence.

| Option | Why not |
| --- | --- |
| Say that a test must have no side effects | Models that are right today would become wrong, and only `halo check` could tell |
| Skip the sort if the lambda captures nothing | `[&]` is what everyone writes, to read `self` or a parameter |
| Notice a draw at run time, and start again in order | `any` may stop before it meets the neighbour that draws. Captured variables are not seen at all |
| Give each call its own random numbers | Changes results, and captured variables are still not seen |
| **Ask the optimiser** | |

[`effects.hpp`](../include/halo/detail/effects.hpp) compiles a call that never runs, through a pointer that the compiler knows
nothing of. It reads a byte through another such pointer before and after, and clears a flag if the byte has changed or the call
has thrown. If the flag is still a constant after optimisation, the compiler has proved that the function writes no memory that
anyone else can reach. `__builtin_constant_p` tells us so. The real closure must not be used: the compiler would know that its
captured locals are not that byte.

It is safe to be unsure: the answer is then "sort", and the bits are the same. g++ 12 and clang++ 14, at `-O2` and `-O3`, all judged 20
sample functions as we would, 7 clean and 13 not. The reference always sorts, so any run that is compared with it checks the
proof. With the proof forced to succeed, `tests/models/curious.cpp` differs from the reference. A function that calls the engine, as
`self.concentration` does, or that may throw, as `at` does, pays for the sort although it need not. A write to a `static` may go
unseen, but is forbidden anyway.

## The lists

**First try:** keep the lists of offsets, and make unsorted ones for one agent at a time. `any` took 333 ns with 50 neighbours, and
with 5 it took 136, worse than the 110 before. Writing 32 bytes for each neighbour was 37%, and a lone search waits for each of its
own stores.

**What is built** replaces the sorted lists too:

- A list is 4-byte indices. The rule subtracts positions itself, and not at all if it never reads `offset()`.
- A stretch of agents is searched one after another, so the pairs come out grouped by agent, and the radix pass for that is gone.
  The exact test is one vector loop over all the lists.
- If the order is wanted, each index gets the first 18 or so bits of its id in front, and a bitonic network sorts the list in
  registers: about 50 ns for 50 entries, against 280. Ties are rare, and fall back on `std::sort`. Imported ids all tie, so a block
  whose ties have cost enough ranks its agents once.
- Nothing is searched until something is asked, and a list that was unsorted can be sorted later with no second search.

Nanoseconds for an agent's whole step. Old and new ran in turn, three times each, and gave the same digests.

| | 50 neighbours, 02fc94b | Now | 5 neighbours, 02fc94b | Now |
| --- | --- | --- | --- | --- |
| A pair sum | 284, 278, 282 | 281, 278, 286 | 55, 56, 55 | 54, 55, 60 |
| `any`, soon true | 688, 694, 640 | 244, 248, 249 | 111, 114, 113 | 94, 100, 96 |
| `any`, never true | 724, 704, 672 | 267, 278, 264 | 113, 120, 112 | 90, 90, 91 |
| `count` | 662, 736, 721 | 275, 274, 277 | 124, 122, 128 | 94, 92, 92 |
| A plain loop | 711, 718, 713 | 380, 383, 396 | 116, 112, 114 | 100, 102, 101 |
| `min` | | 301, 298, 304 | | 95, 86, 88 |
| `nearest` | | 375, 380, 375 | | 96, 95, 95 |
| `sum` of integers | | 274, 272, 282 | | 87, 85, 86 |
| `sum` of doubles | | 402, 403, 406 | | 100, 100, 100 |
| `any`, with a radius of 4 ranges | 648, 691, 668 | 270, 264, 260 | | |
| AVX2: a pair sum | 338, 336, 339 | 344, 347, 344 | | |
| AVX2: `any` | 636, 683, 646 | 311, 315, 328 | | |
| AVX2: a plain loop | 762, 737, 750 | 500, 501, 514 | | |
| No vectors: a plain loop | 1411, 1322, 1364 | 1621, 1606, 1616 | | |

`plain_spheres` went from 161, 131, 129 to 112, 115, 115, and `epidemic` from 62, 61, 60 to 59, 61, 59. With imported agents, numbered from 1, a
plain loop in a whole run went from 3411, 3418, 3419 to 617, 635, 619 with 50 neighbours, and from 208, 207, 202 to 211, 207, 209 with 5.

**What is still slow.** With 5 neighbours `any` costs 1.7 times a pair sum, which finds each pair once and makes no call for each
agent. Without AVX2 a long sorted list is a fifth slower than before. The exact `sum` costs 12 additions a term, which is as much as
the sort that it saves: it is for its result, not for speed.

**Wrong guesses.**

- We expected to need work to make the cost follow the range. It did already, since cells are sized for each range. A radius of 4
  ranges adds 7%, and one of 8 added 20%, for the thicker rims.
- `epidemic`, where few agents ask and most lists are empty, was at first 6% slower. We blamed the loops over one or two rows, and
  always scanned two: no change. The cost was fixed work for each lone search. Keeping the index's view for the block, and testing up
  to four pairs without vectors, removed it.
