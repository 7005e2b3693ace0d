# A library's static kept its first caller's value

A review of the stated limits showed it.

**How it showed.** `double kept(double x) { static double y = x; return y; }`, in a linked library or a plug-in that was built by hand, gave each layout other bits, with exit code 0.

**Cause.** Statics were found only in the text that halo compiles.

| Option | |
| --- | --- |
| Fail every late static that halo has not read | Refuses a library's lazy tables |
| Follow the data in the machine code | Needs a decoder for each processor, and refuses an argument that is always the same |
| Run the initialiser for a later caller, and compare the bytes | Padding and pointers differ in sound tables |
| **Compare what a batch does, with the statics as they are and as `setup` left them** | Chosen |

**The fix.** Every late initialisation already passes through the engine. After one, the batch is tried in two forked copies, and so are the 1st, 8th, 64th and so on of each kind's later batches, and of the plots. The copy that forgets is just a node that began there, so a sound model cannot fail.
It also sees forms that the tokens miss, such as a `const` object with a `mutable` member. The check by tokens stays, since it is a proof where this is a sample.

**Test.** `test_linked_libraries.py`.

**Cost.** Nothing, unless a static is first reached after `setup`. Then a node tries until that has taken 0.1 s of processor time, and its other threads wait meanwhile. A copy is given up after 1 s.
With a limit of 0.5 s and every power of 2, a run of two million agents with a lazy table took 1.40, 1.36 and 1.64 s, against 0.86, 0.96 and 1.36, so both were lowered. It now takes 2.18, 2.17 and 2.31 s of processor time, against 2.00, 2.09 and 1.88, on a busy machine.

**What is left.** In code that halo has not read, [a late static now fails the run](../unread-statics.md), so the trial serves only the forms that the tokens miss. There it does not see a static that only one agent of each node reaches, or that only a grid's function does. Models that declare outside calls are not tried.
