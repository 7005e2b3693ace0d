# Draws in a declaration or a coroutine still came from the right

An independent test of the fixes found both.

**How it showed.** `const double w = -log(self.uniform()) + self.normal();` differed by compiler, and so did a coroutine's draws.

**Cause.** g++ folds an initialiser as it reads it, and shows a coroutine's body to no plug-in. Our test had neither.

**The fix.** The terms of an expression that have effects are evaluated in the order of their places in the source. That also orders `number + pointer`. The plug-in asks for the coroutine's body.

**Test.** `test_draw_order.py` has each form in a declaration too, and a coroutine. The case `draws_in_a_declaration_come_from_the_right`.

**What is left.** A variable has no place, so in an initialiser it may be read after a later operand has changed it. An array's items may get their default values in a loop that g++ makes later.
A statement that suspends [was mended later](draws-in-a-statement-that-suspends.md).
