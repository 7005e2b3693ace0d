# `halo plan` counts, and says what a sample cannot tell

**The problem.** The plan scaled up 4,096 random plots, and printed the product whatever its spread. For a ball of 4,187,707 cells in a world of 15.6 million plots,
an independent test got 0 or 15 million agents, by the seed. On average 0.3 of the sampled plots touched the ball.

| Option | |
| --- | --- |
| A larger sample, with an error bar | No sample sees one full plot among a billion, and the error bar of a sample that saw nothing is 0 |
| Follow a colony outwards from each plot that is hit | Not built. It gives a better least figure, but nothing if no plot is hit |
| Always count every plot | A world may have 2^40 plots, which is days of a core |
| **Count every plot in a shuffled order, and stop early only with a warning** | An empty plot costs about 0.25 µs, so that ball takes 4 core-seconds and is exact. Any beginning of the order is a random sample |

A sample in which fewer than 30 plots have agents gives no upper end at all. Otherwise the range is four standard deviations, plus eight times the fullest plot seen, scaled up.
The plan is for the top of the range. Even then a colony may lie among the other plots, so every sampled plan has a warning.

**A wrong guess.** The first version stopped by the clock alone. It spent about 10 s on each plan of 2 billion evenly spread spheres, and where a sample did end it, two equal commands could differ by a machine.
Samples are now judged only at sizes that are powers of two. The spheres take 6 core-seconds, and the range is 0.006% wide. The clock only ends counts that have no good sample.

The times are single runs on a busy machine of 32 cores. The change adds about 200 lines, and deletes 30.
