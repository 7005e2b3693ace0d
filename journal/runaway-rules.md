# Rules that do not return

**The problem.** A rule that throws ends its run cleanly. An independent test found three that did not:

| The rule | What happened | Why |
| --- | --- | --- |
| Loops for ever | `halo stop` hung. After `--now`, the next run stayed in RESTORING | A node that computes says that it is busy, with no limit. Its compute thread was never given back |
| Gets its node killed for memory | It was tried 183 times in 90 s | SIGKILL leaves no last words, so it looked like any lost node |
| Throws a text of 6 MB | The cluster was wedged | The text went into the record, which then was too large to commit. The commit is retried for ever |

Their siblings, each of which now has a test in `test_runaway_rules.py`: `populate` or a grid's `initial` that loops; an exception
whose text is not UTF-8, which made every heartbeat of its node unreadable; and a rule that crashes, which cost two nodes for good
where nothing restarts them, and named no agent. An observable whose *name* is not UTF-8 would have gone into the record too, and is refused.

## Knowing where each thread is

Every call into the model writes a `CallSite` for its thread (`agents/model_call.hpp`): a few stores for each batch of 256 agents.
The plug-in already stored the index of the present agent, for exceptions. That store is now `volatile`, since the compiler may otherwise
put it off until after a loop that never ends. Ids and positions are copied only when somebody asks.

| ns for each update, least / median / most of 7 runs, one core of a busy machine | Before | After |
| --- | --- | --- |
| `spheres`, 54,000 agents | 59.8 / 60.8 / 61.6 | 59.6 / 60.8 / 62.2 |
| `epidemic`, 2,010 | 65.7 / 66.3 / 66.7 | 66.1 / 66.7 / 115.9 |
| `cortex`, 4,767 | 114.8 / 116.8 / 129.1 | 116.0 / 117.4 / 139.3 |

## What counts as too long

The limit is on **one agent's call**, in processor time: 30 s, or `--rule-timeout`. A limit on a step would have to grow with the
model and with the load, and would fail sound runs on slow machines. Pair sums for a whole block are made inside the first agent's
call, and can take long in a dense clump, so each batch of pairs counts as progress. A call that sleeps gets ten times as long.

A call is blamed for memory once the process is over its `--memory-limit` and has grown by 64 MiB during that one call.

## Getting the thread back

These were weighed on paper, and only the last was built.

| | |
| --- | --- |
| Jump out of the rule from a signal handler | Skips destructors, so a rule that has taken gigabytes keeps them. It is unsafe inside `malloc`, and a blocked call may never be anywhere safe |
| Leave the thread behind, and start another | It burns a core for ever, and holds the pool of workers |
| A supervising parent process | The process that Slurm, systemd and operators see and signal would no longer be the node |
| Exit, and let a supervisor restart the node | `mpirun` and plain `srun` have none |
| **Execute the program again, in the same process** | One way out for loops, memory and crashes. The price: if every agent loops, every node restarts at once, which is like a power cut from which all return. A crash leaves no core file; `halo reference` does |

The node tells the coordinator first, and its next process repeats that in case the coordinator was among the dying.

## Being killed

A killed process cannot speak, so its call sites must outlive it. They are in a file in `/dev/shm`, from a recovery until the next saved
step, so a healthy run pays nothing. A file in the data folder would have let a hung disk stop the steps, by way of a page fault.

The hard part is not to blame a sound model. A node that is killed from outside is nearly always in some agent's rule, and with long
steps it is often the same step. So a run fails only on three deaths, with no saved step between, that were either **in the same agent in the
same step**, or each accompanied by a rise of the kernel's `oom_kill` count. The first death is not traced, so a rule is tried four times.

That rests on places being many, and at first they were not: every call of a grid's function, such as a reaction's law, was "step 0: a function of grid".
Four kills from outside failed a sound model that spends its time there. Such a call now has its voxel, and a law its step. Two places remain that can last
long: a plot in `populate`, and the first agent of a block, in whose call the pair sums are made. So a kill also does not count against a call if
some epoch has got past its step. Calls are pure, and that one has returned. The coordinator keeps that step only in its memory.

**Not tested with the real kernel:** the `oom_kill` count. The tests' rule kills its own process, and the judgement has a unit test.
If the kernel kills a node before the watchdog acts, and nothing restarts it, nobody reads its trace. [The coordinator counts those](bugs/a3-rule-takes-every-node.md).
