# F6: A schedule passes its processor time under the sanitizers

**How it showed.** The full test run of 3edceea failed: under the sanitizers, seed 906000013 passed the 600 s after which a schedule counts as an endless loop.

**The cause.** It has no loop, and keeps every promise. It is the dearest schedule, and changes to the engine had moved its faults, so that it recomputes 230 steps where it had recomputed 112.
Without sanitizers that took it from 41 to 52 s. With them it took 702 s on a busy machine. A quarter of that went on the fuzzers' counters, which were compiled into every test of that build, and check nothing.

**The fix.** The fuzzers have a build of their own. The seed then took 528 s on the same machine. No limit, seed, workload or check has changed.
`-O2` gained a twelfth, and keeping the allocator's pages gained nothing, so neither is used.

**The test.** `simulation`, in the stage `asan`.

**What it cost.** The libraries are compiled once more. Later changes to the engine moved the seed's faults again, and it now takes 34 s without sanitizers. With faults like those that failed, the margin is still small on an overloaded machine.
