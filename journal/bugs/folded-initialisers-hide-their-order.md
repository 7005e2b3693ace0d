# Folded initialisers still hid the order of their draws

An independent test of the clients found two forms, and we found two more as we mended those.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `const double x = a() + 0 * b();` began with `b` | g++ folds it to `(b(), a())`, and halo did not look under a comma, nor under a shift | In an initialiser it does |
| A member's default `-a() + b()` began with `b` | A copy of a default has one place for all its calls | halo numbers another copy, and folds that |
| So did `const int x = -a() + Pair(b()).value;` | A call that makes an object has no place | It takes that of the object |
| `((a(x) * b(x)) + ...)` called every `a` first | halo itself sorted them by their places | Places that come round again are left alone |

**Test.** The cases `draw_that_a_constant_cancels_comes_first` and `draws_in_a_members_default_come_from_the_right`, and `test_draw_order.py`. We also compared random expressions with clang++: 147 of 3,000 in statements and 156 of 1,500 in defaults had differed, and now none does.

**Cost.** None is known.

**Wrong guesses.** No flag or event lets a plug-in see an initialiser before it is folded. At first every default was taken for folded, which reversed those of a class with a constructor.

**What is left.** A default that is a list is split into its items before halo sees it.
