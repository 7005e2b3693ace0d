# W5: `plot.share` put a sparse population into one slab

The review of 1c83617 found the first cases.

**How it showed.** 100 agents in 10 × 10 × 10 plots all lay in the last tenth of x. So did `spheroid`'s immune cells, if they were few. With 1,100 agents, that
tenth had twice the density.

**Cause.** The remainder went to plots at equal strides in their order, which runs along x. A stride that fits the length of a row hits one slab.

**Fix.** The remainder is split between the two halves of the plots, and so on down, each time in proportion and rounded at random. Every plot then has
the same chance, parts still differ by at most one, and `share_before` is still the sum over the earlier plots, which a permutation would have
changed. The draws depend on the seed, the step, the addition and the total. They cannot depend on the call, since a model may ask for one share many times.

**Tests.** `Plot.SharesFillEveryTenthOfEachAxis` and `Plot.EveryPlotIsAsLikelyToGetAnAgent...`, in `tests/unit/api/plot_test.cpp`.

**The attack** tried 7 totals on 2 to 2,000 plots with 400 seeds, and found no bias. It noted that two kinds with equal totals share their plots, as they did before.

**Cost.** First states and additions change wherever a total is no multiple of the number of plots. A call takes one draw for each halving. A saved run
holds its plug-in, and so keeps the earlier shares.
