# Models that the slots had made slower

**The problem.** With [stable slots](stable-slots.md), `epidemic` ran at 0.72 of the last release, and two million wide agents with an empty rule at 0.5.
Neither has links or resting agents, so they paid for the slots and got nothing.

Unless a table says otherwise, figures are seconds of user time with AVX2 on a busy Zen 5. The builds of one row shared one core, at the same time.

## Vacant slots

In each step 6% of `epidemic`'s people leave their block, and 16% in the small world. A slot held one agent between two sorts, so it sorted in every step or every other.

Only two things remember a slot: a link word, and the kept pairs or index of a block. So a kind that no link leads to, in a block that has set no anchors, now gives its vacant slots to arrivals.
Its visitors use the same slots in each state.

| `epidemic` | ae355da | Slots | With the change |
| --- | ---: | ---: | ---: |
| 200,000 people. Refilling alone (not on one core) | 2.30 | | 3.29 |
| And prefetching the refilled slots; readers found by bands | 2.87 | 3.76 | 3.40 |
| And refilling in states with a sort too; no copies through the stack | 2.86 | 3.92 | 3.27 |
| 2,000 people. The second row | 0.99 | 1.23 | 1.31 |
| The third | 0.75 | 0.90 | 0.72 |

**Wrong guesses.**
- We took the sorts for the whole loss. They were about half. The rest is spread over cache misses: a step reads one generation of 32 bytes and writes another, where it had changed 24 in place.
- At first a state with a sort did not refill, since that seemed pointless. But its vacant slots were counted, and called for the next sort. The small world never left that loop.
- A refilled slot is four cache lines that have gone cold since the step, where an appended one follows the last. Without a prefetch, filling took five times as long as appending had.
- Positions were put together on the stack and copied with one wide load. That waits until all earlier stores have reached the cache, and those were misses.

**Not built.** Refilling while anchors are set. Marks would void the old pairs, but a neighbour may read the slot's position while it is written.

## Kinds that nobody sees

They wrote two generations of positions and of visible fields that no rule could read. They now have one of positions. With a plain rule they have no visible columns, since the record has those fields.

| Two million agents of 224 bytes, 60 steps; MB resident | ae355da | Slots | Now |
| --- | --- | --- | --- |
| All fields visible | 2.90; 590 | 5.49; 1,578 | 3.11; 589 |
| All private | 2.57; 590 | 3.02; 656 | 2.80; 589 |

A kind that is seen still holds 64 bytes of positions in binary64, and its visible fields twice more. That is the price of being read in place. Points of 28 bytes would spare 8, and straddle cache lines.
