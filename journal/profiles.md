# Telling where a model's time goes

**The problem.** Of two models that were written from the manual, one made 0.08 million updates a second, and nothing in halo could say why. A rule on lanes fell from 5.3 million to 0.9 with no word.

**The design.** Each computing thread keeps one word that says what it is doing, such as "pair sum 2". While a profile is taken, a timer on the thread's own processor clock sends it a signal, whose handler notes that word and the instruction's address.
The plug-in's line tables, which crashes already use, turn addresses into lines. Whatever the samples do not cover of the threads' time is waiting.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to tell the parts | A word for each thread | Timers round each part, which cost more than a search for one agent. The engine's symbols, which cannot tell whose neighbours are sought, and which packages may strip |
| How to find lines | The address alone | Unwinding in the handler, which can take the loader's lock in a node that must not hang. So code that is not inlined gets only its header's name |
| Which threads | Those that compute | All. A signal can fail a call that waits for a disk, on FUSE or NFS. The others' time is read from the clocks, as one figure |
| The source of samples | POSIX timers | `perf_event_open`, which containers and many clusters forbid |
| A model that is not running | In the command's process | A local cluster, whose run may end before it is asked |
| A large cluster | 32 nodes at random, through the coordinator | All, whose answers would grow with the cluster |

## Measured

On a crowded machine, one thread, with a kernel of 250 ticks a second. One run each, so only large shares count.

| Model | `halo profile`'s costliest part | `perf`'s costliest functions |
| --- | --- | --- |
| `cortex` | The rule of `Segment`, 41% | Loading, following and storing on lanes, 27%, and the plug-in, 15% |
| `spheres` | The pair sum, 54% | Loading on lanes, which terms and the rule share, 14%; measuring, adding and keeping pairs, 30% |
| `plain_spheres` | Finding neighbours, 61% | The search, 32% in its three largest |
| `oxygen_ball` | Solving for oxygen, 75% | Smoothing and residuals, 62% |
| The gene network | The rule, 88%, with 60 in `ode_steps.hpp` | `OdeSteps`, 74% |
| `network` | The pair sum and the rule, 29% each | Flat: nothing over 5% |

`cortex` at scale 0.1 took 2.02, 2.15 and 2.11 s of processor time under `halo observe`, and 1.96, 1.97 and 2.01 under `halo profile`. So the samples cost less than that noise.
The words cost a load and two stores for each call into the engine, also without a profile.

**`perf` by itself still shows no names in a model.** It looks for the file of a mapping, and a model's is in memory, and differs for each load. The manual has the way round, by the build id.

The change adds about 850 lines to `src`, and deletes 20.
