# Many small runs

**The problem.** A calibration is hundreds of runs of a fraction of a second. Each run of a sweep started a node, elected it, synced a save, and then took four more commands to be read.
For 200 steps of `epidemic`, which compute for about 35 ms, that cost 340 ms of processor time. The aim was 1.2 times the time in steps.

| Option | |
| --- | --- |
| `halo reference` for each | No cluster, but the plain build and the plain search |
| One local cluster for each core, given run after run | Each run still pays for a commit, a save and an export. Not built |
| **`halo observe`: the node's stepper in the command's own process** | Chosen. It shares the ledger's check, the feedback and the watchdog with a node |
| Many runs in one process | Would save the fork, about 6 of the 15 ms below. But a model that damages memory could then spoil a later run's result. Not built |

A sweep with `dir` or `cluster` still saves each run, since it is then meant to outlive a fault.
At first any other sweep gave NaN for a run whose process was killed, which a supervised node would have outlived. Such a run now begins again, twice at most. Only SIGKILL counts, so that an interrupt still ends a sweep.

## What each change gains

Processor time for a run of 200 steps, in milliseconds. The machine's 32 cores had a load of 70 to 160, so wall times say little.

| Change | Before | After |
| --- | ---: | ---: |
| Forking from one process that is already loaded, as `--version` shows it | 25 | 6 |
| Stepping on the loop's own thread, where each step woke another thread twice | 55, 58 | 46, 47 |
| Not destroying the parser of options in each fork. A wrong guess, taken out again | 5.5, 5.7 | 5.6, 6.0 |
| All of it, through `sweep`: 48 runs, four at once, old and new in turn | 344, 341, 335 | 54, 52, 50 |

Those sweeps took 7.7, 8.6 and 8.6 s before, and 0.90, 0.93 and 0.98 s after, with equal results.

## What is left

A run of one step costs 14 to 16 ms: 6 for the fork and the exit, 3.5 to load the model, 4 to make the first state, and 1 in Python. Two thirds of that is in the kernel, mostly page faults.
Each step adds about 6% for the ledger, the text and the kernel. From those figures:

| Steps | Processor time | Over the time in steps |
| ---: | ---: | ---: |
| 200 | 52 ms | about 1.5 |
| 1,000 | 149 to 159 ms | about 1.2 |

So the aim is missed for runs below about 0.15 s. These are estimates from processor time; `bench/sweeps.py` gives the figure by the clock, and has not yet been run on an idle machine.

## Reading agents

`Run.arrays` of two million agents took 2.2 to 2.5 core-seconds, where the command's export took 0.5. To stream them, in place of a temporary file, gained nothing.
The time went into sorting ids as strings of 16 bytes. Sorted by whichever half decides, it takes 0.9.
