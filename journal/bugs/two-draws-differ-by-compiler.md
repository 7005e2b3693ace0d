# Two draws in one expression differed by compiler

An independent test of the engine showed this stated limit in 0.2.0 (K17).

**How it showed.** `self.move_by(self.normal() * self.random_direction())` gave one digest with g++ and another with clang++. Each build equalled its own reference.

**Cause.** C++ leaves the order of operands and of arguments open. clang++ goes from left to right. g++ takes arguments from the right, and folds `-a() + b()` to `b() - a()`. No flag changes that.

| Option | |
| --- | --- |
| Warn of two draws, by tokens | Done at first. The bits still differed, and it missed a draw inside a helper |
| Key each draw by its place in the source | Changes every model's bits, also whenever its source is reformatted |
| Refuse two draws in one expression | Refuses ordinary C++ |
| Give clang++ the order of g++ | LLVM's text no longer has expressions, and g++'s order depends on its folding |
| **Have halo's plug-in for g++ order them** | Chosen |

**The fix.** The plug-in sees each function before g++ folds it. It marks every call as g++ marks one in braces, and has every operator evaluate its left operand first. Births and all other effects are ordered too. The warning is deleted.

**Wrong guesses.** We had held that g++ folds before a plug-in can act. It does so for [initialisers](order-of-operands-had-gaps.md), and for `-Wall`, where it remembers the result: the plain build was ordered and the fast one was not, until the plug-in cleared that cache.
A call of one of g++'s internal functions has its number where others have the mark. Setting it crashed g++ 16, and went unseen in 12.

**Test.** `test_draw_order.py`, and the case of this name. `test_check_finds_two_draws_in_one_call` pinned the bug, and now has a model that asks which compiler built it.

**Cost.** Such a model, built by g++, has other bits than in 0.2.0: those that clang++ gave. Both are fair samples. Its stored steps cannot be computed again.
`cortex`, compiled from its source, keeps its digest, and its code is 0.4% shorter. The machine was too busy to time it.

**What is left.** Code that halo does not compile keeps its compiler's order. `test_unseen_mistakes.py` shows it.
