# Operands that lanes evaluate in the other order

**The bug.** `self->mutant |= self.uniform() < rate * self.exponential()` gave one digest in the reference and another on lanes, with no error. g++ evaluates a built-in operator from the left,
and an overloaded one from the right. C++ allows both. The sampled check compares results, and this one was nearly always `false` either way.

| Option | |
| --- | --- |
| Make the orders equal | We found no flag or form of overloading that does it. Running the single agent on a one-lane number type would, but the rule would then no longer mean plain C++ |
| Compare the lines of the draws | `noise() - noise()` draws twice on one line |
| A temporary in each draw that lives to the end of the expression | It ends inside a helper |
| Run singly whenever an effect may lie within an operand | A trace cannot see where statements end, so that is nearly every rule |
| **Run singly if the right operand is a random temporary, and the left one draws after it** | Chosen at first, and since deleted. It gives the right answer, and a false alarm costs only speed |
| **Try a group both ways with loaded dice** | Chosen, for the rest. Half of the random words become 0 or the greatest, so a rare chance comes up a quarter of the time. A difference fails the run by name |

The first of those alone missed three forms: `jitter(1)[2]`, which gave a reference; a helper that draws but returns something else; and a helper that seldom changes a field which the other operand reads.

**What remained:** such a helper whose effect is rare because of the *state*, and not of a draw or a `when`, was found only if the sample met it. That was W42.

| To end it | |
| --- | --- |
| Another form of overloading | Members, free functions and operands by value all go from the right in g++ 12, with any `-fstrong-eval-order`. Nor is the built-in order fixed: it takes `-a() + b()` from the right |
| Have the trace note the function in which each value was made | Unsound. A helper that changes a field and returns a *plain* number leaves no mark on the operand |
| Sample each assignment that changes a value, as bodies are | It narrows the gap, but the difference may need a second rare event to show |
| Read g++'s `-fdump-tree-original`, and run singly if an operand on lanes calls the model's own code | It has the expressions, and costs 0.2 s and 9 MB for `cortex`. But calls there have only bare names, in an undocumented form, and both ways to build a model would have to carry the result |
| **Run the single agent on a number type with one lane, in the reference too** | Chosen. Both forms then call the same overloads, so it ends the whole kind. It changes what a rule means, and `rarely` must hand its body plain fields |

We had turned that down twice, as too large. It took about 300 lines, and no shipped rule or digest changed. The question was where the one lane's fields live:

| Option | |
| --- | --- |
| A copy, stored before each `rarely` and loaded after | A body that also names the outer `self` would read stale fields, and lose its writes |
| Leave the lane at a `rarely`, and run the whole rule again plainly | The same bits everywhere, but growth cones would run three times, and effects must be held back |
| A mirror of references | `auto copy = self->part` would not copy |
| **A mirror with the record's own layout** | Chosen. Each field is a base, and the bases are sorted by `offsetof` |

The reference now shares the lanes' rules of promotion and their vector algebra. So the tests of each operation, and of random rules, also run with plain numbers, and all three must agree.

## Found with it

| Bug | Now |
| --- | --- |
| `self->part = {}` gave zeros on lanes, and the part's initialisers singly. The run failed by name | A part on lanes is made from a plain one |
| A loop on a plain flag that a `when` sets never ended in the trace, which enters every body | After 1,024 bodies, or a disagreement, coins decide. The first kind of rule runs singly, and the second is refused |
| Four words were loaded from visible rows that are shorter, a race with a block that was filling the next slots. The extra words were never used | Such rows are read word by word |
