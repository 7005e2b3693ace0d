# A thousand machines

**The question,** written before the machines were asked for. No version has run on more than a few hundred real machines, and the present stepper on none.
Processes of one machine show that the protocols hold, but they share cores, a disk and a network without delay, and their regions are tiny. So on 1,000 machines of one core, with the main job at scale 1.6 for each:

1. Does the first step come within 30 s?
2. Does stepping resume within 15 s of a machine's loss, of which 7.5 s go in noticing it, and is the digest that of the run without a fault?
3. Does each machine keep 90% of its rate among 64? The same machines, in groups of 64, give that rate. The slowest of 1,000 is slower than the slowest of 64, and the coordinator's work takes its node's only core.

**1,000 machines could not be had:** the one request was refused, since 500 was then the most on offer. The three questions are open at 500 too, so they were put there.
