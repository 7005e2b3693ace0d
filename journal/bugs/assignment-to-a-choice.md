# g++ read the right side of two assignments last

Found by comparing generated assignments under g++ and clang++, and [left open](compound-assignment-in-an-initialiser.md) then.

**How it showed.** `(grow(x) > 0 ? a : b) = x` stored the grown `x`, and so did `(grow(x) > 0 ? t : u)[0] = x`. In a linked library, `v[f()] = V{g(), 0}` called `f` first. C++ begins both on the right.

**Cause.** g++ makes two assignments of the first, one in each arm, before its plug-in sees them. In the second it elides the call of `operator=` that the plug-in orders, since libraries lacked the models' `-fno-elide-constructors`.

**Fix.** Libraries get that flag. For g++, the `?:` is passed through a function that returns its argument, unless it is between bit-fields and its condition shows no effect.

An independent test of the first form found three faults. It looked for calls in the condition, and so missed a class's `operator bool`. It wrapped a `?:` that was only an index of a bit-field, which then did not compile.
And g++ 12 applies `.*` to a copy of what is chosen, so `(c ? a : b).*field = x` stored nothing. The same function mends that.

| Option | Verdict |
| --- | --- |
| Teach the plug-in the new form | It cannot tell it from two assignments that the user wrote |
| Refuse it | No check can tell it from `(f(middle) < 0 ? low : high) = middle`, which is right and common. Stored runs with that would no longer go on |
| A comma before the condition | Tried: g++ looks through it |
| **A function round the choice** | Chosen |

**Test.** `OPEN` in `test_draw_order.py`, and `test_its_assignments_begin_on_the_right` in `test_linked_libraries.py`.

**Cost.** Such a choice between bit-fields no longer compiles with g++. A library's function may copy the object that it returns.
