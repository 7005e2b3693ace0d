# The order of neighbours: by id

*The figures were recorded in 5c2f475 and 97a9c7a, and none is of later code.*

**The problem.** A user's rule adds floating-point numbers over its neighbours. The sum is the same on
every layout only if the neighbours come in an order that follows from the state alone. The order is part
of what a step means, so it cannot change later without changing every digest.

**Two candidates**, in [experiments/neighbour_order.cpp](experiments/neighbour_order.cpp): a scalar cell
list, with the three variants run in turn on a busy machine. Nanoseconds for each agent and step:

| Density | Who loops | No fixed order | By id | By cell, then id |
| --- | --- | --- | --- | --- |
| 1.16 (5 neighbours) | all | 158 | 177 | 171 |
| 1.16 | 1 in 20 | 9 | 11 | 16 |
| 12 (50 neighbours) | all | 427 | 1,290 | 444 |
| 12 | 1 in 20 | 25 | 64 | 34 |

By id pays for each list that is asked for, and more than linearly. By cell pays once for every agent,
whether anyone asks or not. With few neighbours they are level; with many, by cell is far cheaper.

**We chose by id all the same**, because by cell makes the search's grid part of the semantics, and most of
the engine's speed comes from being free to choose that grid:

- A block's cells cover only the space that its agents occupy, and grow when it is sparse.
- Each kind has its own index, and a term with a short range gets small cells. In `cortex` the radius is 8,
  but segments touch within 2: an agent has 51 neighbours, and about 3 in that range.
- A periodic axis shorter than 4.5 radii is not divided at all.
- The reference needs no grid in common with the engine, and the order can be said in three words.

What it costs: in `plain_spheres` the sort is 13.5% of the profile. A model with dozens of neighbours
that loops over all of them pays more, and should use a pair sum, which needs no order at all.

**Pair sums need an orientation instead.** An antisymmetric term is computed once for each pair. If the
engine chose freely which agent is `self`, a term that is antisymmetric only up to rounding would give
different bits on different layouts. Comparing ids would need two gathers for each pair. So `self` is the
agent from which the offset is positive, z first, and ids decide only between agents on one point.

**A wrong guess.** We first meant `any()` and `count()` to skip the sort. But a predicate may draw a random
number, and then the order shows. They sort like the rest. ([Later](order-free-questions.md), the compiler was asked which
predicates can.)
