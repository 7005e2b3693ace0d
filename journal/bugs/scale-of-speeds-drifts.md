# A replacement got many times its share

A test on 16 real machines showed it: three of four replacements held 2.3 times the mean. After 5,500 steps on one machine it was over 100 times.

**Cause.** Each load report is measured against the remembered slowness of the others, so the scale had no anchor. A stop only ever adds time, and so each report raised it a little. A machine that had never been timed counted as 1.

**Fix.** Each report after the first now leaves the median machine's slowness as it was. Each set of nodes begins with its median at 1, and a machine that is not known is taken to be like the median, in its noise too. Absent machines keep their ratios to the present ones.

**Wrong guesses.** To rescale after the first report too made every later one look like noise, if most machines were fast: `MachineSpeeds.ManyFastMachinesAre` saw no difference between them at all.
To divide each report by its own median cured that, but the balancer then lost 1.05% to noise in `DoesNotChaseNoise`, whose limit is 1%.

**Not chosen.** To give a replacement exactly the lost box, whatever its threads, would overload a small one. With the usual speed it gets that box anyway, if it is like the others.

**Tests.** `SpeedMemory`, `SlowMachine.StaysSlowAfterAnEpochInWhichItWasHalfOfTheCluster`, and [the case](../../tests/cases/machines/newcomer_gets_several_shares.py). **Cost.** Two medians for each load report.
