# Exact sums: observables and deposits

*The figures were recorded in c60b788, and none is of later code.*

## The problem

Two sums run over agents that no single thread or node holds: an observable, and the deposits in a voxel. A
floating-point sum depends on its order, and here the order depends on the layout. A last-bit difference in a
voxel moves an agent up a slightly different gradient, so it does not stay in the last bit.

A fixed order would mean sending every term to one place. So these sums are made exact, and rounded once.
Pair sums are exact too, but by rounding each term to a quantum that the model declares. That suits a force,
whose size its author knows. A concentration may be in moles or in molecules, and we did not want to ask.

## Observables: one long number

There are few of them, so each gets an `ExactTotal`: 70 digits of 32 bits, in 64-bit words, spanning every
double. A term adds to three digits with no carry. It took 5.5 ns a term. It remembers which digits are in
use, and only those are merged or written, so a typical sum travels in about 15 bytes.

Digits are signed, from -2^31 to 2^31. With unsigned digits a negative total would be a long run of ones, and
could not be written briefly. The form is unique, so equal sums give equal bytes, and tests compare those.

## Deposits: two doubles, and what does not fit

A step may touch a million voxels, or a few in a grid of millions. Nanoseconds for each deposit, including
reading the sums out, from `experiments/exact_sums.cpp`. It is the best of seven, in CPU time, on a busy machine;
a second run under more load was up to twice as slow throughout.

| | 1M deposits, 40³ voxels | 32,000 in 40³ | 32,000 in 200³ | Free of order |
| --- | --- | --- | --- | --- |
| Plain doubles, an array of all voxels | 3 | 2 | 1,549 | no |
| 128-bit fixed point, an array of all voxels | 15 | 27 | 3,040 | yes, but within 2^-64 to 2^63 |
| Sort by voxel and value, then add plainly | 140 | 69 | 66 | yes |
| An `ExactTotal` for each voxel that is used | 109 | 186 | 1,205 | yes, exact |
| **Two doubles and leftovers, in a hash table** | 36 | 17 | 14 | yes, exact |

The last column of numbers is mostly the cost of making and scanning an array of 8 million entries, which the
fourth way also has, as an index. A hash table would mend that for any of them.

- Fixed point is the fastest exact way when voxels are crowded, and was the first plan. It lost because an amount
  of 10^-20 would silently be nothing.
- Sorting needs every deposit, and not a sum for each voxel, to cross the network.
- The winner adds with Knuth's two-sum, and adds the error to a second double in the same way. What that loses
  in turn is put in a list. With an empty list the two doubles are the exact sum, so one addition rounds it
  correctly. Otherwise all go through an `ExactTotal`. The list is needed only when a voxel's terms span more
  than about 106 bits.

The reference keeps every deposit and uses an `ExactTotal`, so the two-double path is checked against something
else. The test mixes sizes from 2^-210 to 10^60, and fails if the leftovers are dropped.

## Still open

Deposits are added on one thread of each node. At 14-36 ns each, that will limit a node of many cores on which
every agent deposits in every step. The sums are free of order, so a table for each thread would be safe.
