# A seed's schedule depended on the processor

**Found by** a study of why the tests fail on some machines and pass on others.

**How it showed.** Seed 100007000018 always failed with AVX-512, and never without.

**Cause.** The search takes larger cells with AVX-512. Cells decide the order of agents, that decides how frames and saves compress, and their sizes move every later event.

**Fix.** Where time is modelled, odd seeds of a run take the large cells and even ones the small, whatever the kernels are. Both sizes are therefore played on every machine. Real runs choose as before.

**Test.** `simulation.replays` plays each seed twice and compares the traces. The second play now has neither AVX2 nor AVX-512.

**Cost.** None.
