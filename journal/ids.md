# Ids: 128 bits, made by the generator that makes the random numbers

*The figures were recorded in 5c2f475 and d267683, and none is of later code.*

**The problem.** A parent must know its child's id at once, to link to it. The id may not depend on the
layout, and 40 billion of them may not collide.

| Option | Why not |
| --- | --- |
| A counter on each node | Depends on the layout. |
| Numbered by a prefix sum over all births | A global round in every step, and the id is known a step late. |
| The path in the family tree | Unique by construction, but of no bounded length: each neurite is a lineage hundreds deep. |
| A 64-bit hash of parent, step and birth | n^2 / 2^65: about 43 collisions among 40 billion. |
| **A 128-bit hash of the same** | n^2 / 2^129: 2 in 10^18 for 40 billion alive at once. |

These were settled by that arithmetic, not by trial. The hash is Philox4x32-10 with the parent's id as the
counter, and a key made of the seed, the step and the number of the birth. For one key Philox is a
bijection, so the first children of different parents in one step cannot collide at all. The id is in turn
the counter of the agent's own draws, so a draw is a function of seed, agent, step and draw with no state.

**What the second eight bytes cost.** 3% of a 256-byte agent in memory and in saves. Nothing in a steady
halo, where a ghost keeps its row and its id is not sent again. The vectorised generator is 3% of the
profile of `spheres` and 1.4% of `cortex`.

**Following a link.** `find(id)` was 19-25% of the profile of `cortex`: a hash table for each block, built
each step, and two or three probes for each segment. An annotated profile showed a third of that to be
stalls on reading back a struct that had just been written field by field, and a third to be cache misses.
Now each agent remembers, in 8 bytes, where its first four finds succeeded. Agents keep their places, so
the guess is nearly always right, and it is checked against the id in the rule itself with no call. That
left 5%. (The table for wrong guesses is in [bottlenecks.md](bottlenecks.md), steps 4 and 10.) A guess is only a hint: it is not saved, moved or digested.

Imported ids may simply count up, so the table multiplies before it takes bits, and the short sort, which
compares upper halves, falls back when two are equal.

## Where the counters wrap

The step enters the key's upper 32 bits, so steps 2^32 apart have one key. `--steps` took up to 2^48. With 0.3.0, one imported cell that divides had the same draw and the same child,
`917e0f4b...`, in step 6 and in step 2^32 + 6, and others in step 7. A wider key would have changed every run's bits, and a run at 1,000 steps a second needs 50 days to get there. So a last step beyond 2^32 is refused.
The limit is on the step's number and not on a run's length, since a chain of runs keeps one salt.

The counts of one call's draws and children have 32 bits too. A plot that places 1.5 billion agents at random would have put later ones on the points of earlier ones. Both counts are now tested where they rise, and so is the number of an addition,
which has 24 bits. The test of draws is inline, and only in the branch that makes four new words: a throw inside `more_words` would have made that function impure for the compiler. The code of `cortex` went from 186,504 to 186,403 bytes. Its speed was not measured.
