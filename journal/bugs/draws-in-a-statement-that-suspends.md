# Draws in a statement that suspends came from the right

An independent test of the fixes found it.

**How it showed.** `co_yield self.normal() * self.random_direction();` differed by compiler. So did 124 of 158 statements that we then wrote. In `co_yield c ? f() : g();` g++ even called both functions, if they return structs.

**Cause.** g++ moves every temporary of such a statement to its front, and does so before it shows the function to a plug-in.

**The first fix.** g++ does show each declaration as it reads it. So halo ends each block that suspends with an empty one, and the plug-in then makes a temporary of each operand that has to come before another. g++ moves those too, in their order, and gives them room in the frame. The temporaries of an arm are made only if its condition holds.
Of the 158, 19 still differ with g++ 12 and 14, and 14 with g++ 16. None that was right became wrong.

**Cost.** A few more words in a coroutine's frame.

**Wrong guesses.** To reorder afterwards cannot work, since the frame has no room for a value that must outlast a suspension. At first a call by a pointer to a member crashed g++ 16: it uses one temporary in several places. Such a statement is now left alone. clang++ got the declaration too, and refused it after a `[[fallthrough]]`: the case `coroutine_that_falls_through_does_not_compile`.

**What that left.** g++ kept its own order
- in an arm that has a `co_await`, or a temporary with a destructor;
- in a declaration whose braces have a `co_await`, in a struct whose defaults read its other members, under `sizeof`, and in an assignment to what is awaited;
- where it uses one value twice: a virtual call, a pointer's index or a shift, beside a further `co_await` or on a temporary.

It also began `v[f()] = V{g(), co_await x}` on the left. An untaken arm that is evaluated is a wrong answer in well-defined C++.

**The fix that ends the kind.** `co_await` and `co_yield` must be a whole statement or initialiser, with a name or a literal as the operand. Such a statement has nothing to rearrange. Any other is refused, with both compilers and in the project's libraries, and the message shows the two lines to write.
That deleted 190 lines of the plug-in and of the marking, for 80 that read tokens.

**Tests.** `suspensions_test.cpp`, `SUSPENDING` and `COMPOUND` in `test_draw_order.py`, and the case `draws_in_a_coroutine_come_from_the_right`.
