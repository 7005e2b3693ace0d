# Two kinds of assignment began on the left

An independent test of the clients found both.

**How it showed.** `arms[self.pick(4)] = {self.normal(), self.normal(), 0};` and `counts[next++] += next;` differed by compiler.

**Cause.** g++ does not mark a trivial `operator=` as beginning on the right, since it expects to make no call of it. Under halo's `-fno-elide-constructors` it makes one. And it takes the right side of `+=` first only if that has effects itself.

**The fix.** The plug-in sets the mark, and saves that right side first.

**Test.** The cases `assignment_of_a_vector_begins_on_the_left` and `compound_assignment_begins_on_the_left`, and `test_draw_order.py`.

**Cost.** None is known.

**What is left.** Of 1,192 assignments that we compared with clang++, the 43 that differ assign to a `?:` whose condition changes the right side.
