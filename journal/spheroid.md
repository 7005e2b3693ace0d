# `spheroid` beside PhysiCell

*The figures were recorded in 661ab4e and 7d747a0, and none is of later code.*

**The problem.** Ports by hand had agreed with PhysiCell within about 5%, but a small one was three times slower on six cores. The
aim was to be 5 times as fast with 100,000 cells and twice with 1,000, at equal accuracy. [docs/validation.md](../docs/validation.md)
has the results. This entry has what went wrong on the way.

## What to compare with

The `heterogeneity` sample can be made a three-dimensional spheroid by its settings alone, so the benchmark needs no code of
PhysiCell's and none written against it. Its gradients, its tracking of internalised substrates and its pictures are switched off,
which favours it. Its cube is one voxel wider, since it fixes the outermost voxels and we fix the faces.

PhysiCell takes 4.2 s for a minute of 39,000 cells, so days of a full-sized tumour were out of reach. Raising the uptake would have
made a small tumour necrotic, but would also have multiplied PhysiCell's error, below. Lowering the diffusion does not.

## Three disagreements

**Oxygen.** The benchmark first demanded the lowest oxygen within 1 mmHg, and got 29.1 against 25.3. We suspected our solver's
tolerance, but 10^-6 in place of 0.01 moves the lowest value by 0.002 mmHg. Shortening PhysiCell's step moved *its* value to ours:
26.8, 29.4, 29.9. It takes up a tenth of the oxygen at a stroke in each 0.01 min, and cells read what is left. So it is timed with
its usual step, where it is the less accurate, and growth is compared with both. The check now allows it to be 15% lower.

**Necrosis.** With 100,000 cells we had 230 necrotic after 30 minutes, and PhysiCell 13,125. We had taken the rate from its guide,
at most one in six hours, which cannot kill 13% in that time. The paper has a deterministic model too, and the sample behaves as that:
a cell dies once it is below 5 mmHg. With that as our default we have 9,550, and with our oxygen 9% lower 13,167.

**The core's size.** Two cases failed to show a core. The first had none after 72 h. In the second it began, and after 48 h had 15
to 28 cells here, 26 and 32 in PhysiCell, and 34 and 37 with the finer step: too few to say much. The third starts large. Its core is
12% smaller here, whichever step PhysiCell takes, so oxygen's error is not the cause. Reading by voxel, and not by interpolation,
changes our own count from 1,004 to 1,295; the two programs' voxels are also offset by half a side. The test's limits for the core
were set after seeing this, and guard only against a change.

## Why it is faster

Nothing was tuned. PhysiCell solves diffusion and uptake ten times in each step of mechanics, and we solve the steady state once in
sixty steps. That is a third of its time with 39,000 cells, judging by a run with five times the steps of diffusion. The rest is its
mechanics: about 7 us for a cell and step, where our whole step takes 0.13 us.

The machine had a load of 46 to 120 on the 24 cores that we used, so PhysiCell's threads were set to sleep and not spin, and the
figures for six cores are only a bound. They should be taken again on an idle machine.

`spheroid`'s first test against the reference also found [a bug in g++](skipped-rounding.md).
