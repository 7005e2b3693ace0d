# Lost machines and cheap moves on 64 machines

**The questions,** written before the machines were asked for. Local nodes share their cores, caches and disk, and their frames take no time to travel. So they cannot show:

1. What share of its time a run keeps when machines go, once a replay's logs and a spare's region must cross real links.
2. Whether cheaper moves, and saves to the least busy partner, shorten the main job among machines whose speeds really differ.

The smallest cluster for which 0.3.0 has figures under faults is 64 machines of one core.

**The answer: neither has gained yet.** Every digest was right, and every bar is missed.

## The runs

64 machines of one virtual core with AVX-512, four spares and a client; round trips took about 2 ms. `cortex` at scale 102, with default settings. "New" is this release just after stand-ins were built, with adoption, cheaper moves and the tiled pair sums.

| 1,000 steps, in turn; seconds | Seed 42 | 43 | 44 |
| --- | ---: | ---: | ---: |
| 0.3.0 | 101.0 | 94.0 | 94.1 |
| New | 105.4 | 93.6 | 92.5 |

Each pair had one digest. The aim was 1.4 times. With the last two seeds, the mean machine computed for 59.6 s before and 60.8 now, and waited for 25.7 and 23.7. A save took 4.4 s before and **5.8 now**; we have not found why.
These machines make about ten moves, of 1.8 GB in all, so cheaper moves had little to win.

Faults began after 45 s, in a run of 1,500 steps that took 167 s when calm. The useful share is the calm run's time for the steps that were gained, from the first fault to one period after the last. One run each.

| | The whole run, s | Useful | Aim |
| --- | ---: | ---: | ---: |
| Five kills, 30 s apart, with spares | 300 | **35%** | 80% |
| The same on 0.3.0, with each machine restarted empty at once, and another seed | 297 | 37% | |
| Six notices of 25 s, 22 s apart, with spares | 218 | **71%** | 95% |

Both runs of the new code had the calm run's digest. All five kills were replayed with no rollback, and no notice cost a recovery.

## Where that time went

- **A replay costs about 10 s however short it is.** Replays of 20 to 25 steps took 9.6 to 12.4 s, those of 72 steps 9.7 and 11.7, and one of 672 steps from the start 22.2. A stand-in loaded its part in 1.1 to 2.7 s.
  The rest was not traced. We suspect the last step, in which the replacement takes in 1.3 million agents and sorts them on one core, while all wait. The prototype's stand-ins went on until an heir had caught up; [ours do not](stand-ins.md).
- **Saves follow the rate of faults as if each were a rollback.** They came every 8 to 20 s, and still every 12 to 18 s two minutes after the last kill. The last 437 steps took 97 s, where the calm run needed about 60.
  A replay makes up a step far sooner than a rollback does, so the interval should be longer.
- **An heir hardly gains on its node.** It has to wait 5 to 7 s for a fresh save, and the three that took over were 22, 23 and 38 steps behind. The run then waits for that lag. The other three ended in a save and a restore: one heir was too late, and two nodes were given none, though spares were there. We have not found why.

**The wrong guess.** On one machine a replay's fixed cost was 2.3 s, and we expected about that.

## What to try

1. Trace a replay's ten seconds. Let the stand-ins go on as the lost node, and the replacement catch up beside them, so that nobody waits for its load.
2. Choose the interval between saves by what a fault now costs.
3. Start an heir from the last save, since the logs now reach back to it, and let stand-ins help it to catch up.

The unit tests of the lanes, the search, the step and the API also ran on one of these machines, and passed. That is the first time that [the changed kernels](trimming-the-step.md) have run with real AVX-512.
