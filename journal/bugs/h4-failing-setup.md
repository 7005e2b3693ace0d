# H4: a `setup` that failed only on the nodes took the cluster down

The review of 1c83617 found the first cases.

**How it showed.** A `setup` read a table that only the client had, and so looped or crashed on the nodes. Each new coordinator loaded the model
and was lost in turn. The run never failed, could not be stopped, and the cluster took no other.

**Cause.** `setup` runs on a node's loop, outside any epoch, and the watchdog looked only at the threads that step.

**The fix.** That model is now [refused](w6-impure-setup.md), but a `setup` can still fail on some machines only, as for lack of memory. So the watchdog
also watches each load. If it crashes, calls `exit`, or passes the limits of a rule, the node starts again in place, and its new process refuses that run's
model without loading it. From there the rules for a node that cannot load a model apply: it is left out, and the run fails if all are.

**The option that lost.** A trial of every model in a child process runs each `setup` twice, and blocks the loop just as long.

**Tests.** In `test_impure_setup.py`.

**Cost.** `--rule-timeout` and `--memory-limit` now bind `setup` on a node. A saved run whose `setup` needs longer goes on by `--from` with a larger timeout.
Each node that the model fails on restarts once, and tries that run again only after another restart. While `setup` looped, its node did not answer,
until [it left the loop](h12-slow-setup.md).

## Kills, threads and destructors

An attack on that fix left three ways open. A stack overflow and a thrown string in `setup` failed the run, as they should.

| How it showed | Fix |
| --- | --- |
| A `setup` that got its process killed, or called `_exit`, left no note, and took one node after another | A node leaves a note in shared memory while it loads, and refuses the model after two such deaths in a row: one may come from outside. That needs something to restart it, so a model that declares outside calls is first tried in another process (`load_trial.hpp`). Any other has already run the same `setup` in the client |
| A crash in a thread that `setup` had started restarted the nodes for ever | The loading thread is named after the load, and new threads inherit the name. So a crash there is its model's, also after `setup` has returned |
| A global's destructor ran during a later load, and its crash was blamed on that run. A crash in the model's own destructor killed the node | Destroying is marked and watched too (`agents/model_life.hpp`). If the model is an earlier one, the node restarts and blames no run: that model's run has its result already |

**Tests.** In `test_impure_setup.py`.

**Cost.** The `setup` of a model that declares outside calls runs twice on each node. Two kills from outside during one node's `setup`
leave that node out of the run until its next restart.

**What is left.** Without something that restarts nodes, a kill that only a whole node provokes, as for its memory, still ends that node. So does `_exit` in a destructor that runs only after steps.
