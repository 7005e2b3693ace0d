# What the fixes since 0.2.0 cost the main job

The job is `halo run cortex --set scale=19.2 --steps 1000 --seed 77 --nodes 32 --threads 1`. 3a395005 and 356dc9d6 ran in turn, built by `scripts/build`, on 32 virtual cores of an AMD EPYC that ran nothing else.
Times are in seconds, for the whole command. All twelve runs ended with 19,199,594 agents and the digest 366283406b26f351476bf865b26f093e.

| | 3a395005 | 356dc9d6 | Ratio of medians |
| --- | --- | --- | --- |
| No fault | 53.7, 52.7, 50.1 | 53.3, 51.3, 49.6 | 0.97 |
| After 30 s one node is killed, and its folder removed | 87.2, 63.7, 58.7 | 79.2, 80.8, 73.3 | 1.24 |
| The step to which that run went back | 0, 686, 696 | 438, 448, 454 | |

With no fault, the difference is within the noise. With one, the time follows the step that had last been stored. That is earlier in two runs of three, and later in one. The fault came at one moment only, so these runs cannot tell a change in how often a run saves from a shift in when it does.

What the solver's fixes cost other models is in [errors-that-add-up.md](errors-that-add-up.md).
