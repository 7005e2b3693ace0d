# Do the published figures of `clustering` make clusters?

*The figures were recorded in 375cd9c, and none is of later code.*

**The doubt.** The figures were read from BioDynaMo's demo, and had not been run. On paper they look wrong: with
diffusion 0.05, voxels of 20 and 6,000 steps of 0.01, a substance spreads sqrt(2 * 0.05 * 60) = 2.4 along an
axis, an eighth of a voxel. Cells could hardly sense each other through it.

**They do.** The share of pairs within 15 that are of mixed type, at scale 1:

| Settings | Seed | State 0 | 3,000 | 6,000 | Pairs in state 6,000 |
| --- | --- | --- | --- | --- | --- |
| as published | 1 | 50.0% | 7.4% | **6.3%** | 491,113 |
| as published | 2 | 50.0% | 7.2% | **6.0%** | 498,465 |
| as published | 3 | 50.0% | 6.9% | **5.8%** | 511,043 |
| `diffusion=0` | 1 | 50.0% | 7.5% | 6.3% | 488,963 |
| `diffusion=50` | 1 | 50.0% | 3.8% | 2.2% | 1,092,600 |
| `speed=0` | 1 | 50.0% | 49.9% | 49.9% | 162,918 |

The bar is 10%. Seed 1 is under it by state 1,000. At scale 1/8, which the default tests run, it ends at 6.1%.

**Why.** The doubt about diffusion was right, and does not matter: switching it off changes nothing. The grid
acts as a memory of where each type has been, and the gradient compares neighbouring voxels, so a cell senses
about 20 to 30 around it with no diffusion at all. It follows that the clusters' size comes from the voxels'
size, and is no property of the substance. The model is a fair test of an engine, and a poor one of chemotaxis.

**What the clusters look like.** A slice shows patches of one type, 50 to 100 across, that touch each other. In
three dimensions they are not islands: joining cells of one type within 15, the largest connected set holds 97%
of one type and 96% of the other. The two types form interlocking sponges, pressed together by their own
attraction: without it the pairs fall to a third.

**Left open by the figures**, and fixed here: a force moves a cell by force * time step / mass; the gradient is
used for its direction alone; and the limit of 3 applies to the push, before the 0.75 is added.
