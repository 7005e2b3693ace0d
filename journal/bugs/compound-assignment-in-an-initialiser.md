# `+=` in an initialiser read its right side last

A review found that a test had been eased to hide it.

**How it showed.** `const auto x = (t[1] = 5, t[n()] -= n.count - 2, t[1]);` gave 6 with g++ and 7 with clang++. C++ evaluates the right side first, so 7 is right.
The test's form had been changed to `n.count + 2`. That was just as wrong, but passed, since the test left forms with `n.count +` out of initialisers.

**Cause.** g++ folds an initialiser before the plug-in sees it, here to `(t[i] - n.count) + 2`. The plug-in took only the outermost operand for the right side.

**The fix.** Every part of the sum other than the target's old value is read first.
We generated 4,404 functions, from 13 targets, 9 operators, 16 right sides and 3 places, and compared them with clang++. 688 differed before the fix, and 318 after it.

**What is left.** All of those assign to a `?:` whose condition changes a variable on the right side. g++ turns that into two assignments inside the `?:`, which the plug-in would have to learn as a new form. The tokens cannot tell it from `(self.chance(p) ? a : b) += x`, which is right.
`assignment_to_a_choice` in `test_unseen_mistakes.py` shows it.

**Test.** `OPEN` in `test_draw_order.py`.
