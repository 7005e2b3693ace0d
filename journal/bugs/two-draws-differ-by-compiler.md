# Two draws in one expression differ by compiler

An independent test of the engine showed this stated limit in 0.2.0. **The bits still differ.** halo now names the line, and never changes the compiler of a run unasked.

**How it shows.** `self.move_by(self.normal() * self.random_direction())` gives one digest with g++ and another with clang++. Each build equals its own reference, on every layout.

**Cause.** C++ leaves the order of operands and of arguments open, and g++ has no flag that makes it left to right.

| Option | Why not |
| --- | --- |
| Key each draw by its place in the source | Changes every model's bits, also whenever its source is reformatted. Two calls of one helper would still have an order |
| Refuse two draws in one expression, by tokens | Misses a draw inside a helper, and refuses `uniform() + uniform()`, whose order changes nothing |
| Put operands in order by rewriting | Needs every expression parsed, with its types |
| Have halo's plug-in for g++ put arguments in order | The usual compiler would give such models other bits, so their stored runs could be neither verified nor recomputed. It would not cover `a() - b()`, which g++ may fold and swap first |

None was built. Both orders are fair samples of the same model, so no statistic is wrong. Only going on with another compiler changes a run's bits.

**What was done.** A warning names each line with two draws whose order is open; it misses a draw inside a helper. If the family of compiler that built a run is missing, halo used to take the other with a warning. It now refuses unless `HALO_CXX` names one.

**Test.** `test_draw_order.py`, and the case of this name.
