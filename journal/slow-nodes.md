# A node that is ten times slower

**The problem.** With one of four nodes stopped for 180 ms of every 200, `cortex` at scale 0.6 was at step 909 of 1,000 after 100 s. The balancer shrank that node's region, and then gave it back.
It believes no machine to be over 2.6 times slower than usual, and takes the rest for the cost of the space. And no share would be small enough: the others wait for a stopped node's frames, however few its agents.

## Telling a slow machine from a costly region

| Weighed | Why not |
| --- | --- |
| Time for an agent, against the median | A clump or a costly rule looks the same. Its neighbours would inherit it, and be left out in turn |
| Leave the node out, and see whether steps get quicker | Growth changes the steps as much, and a wrong guess costs two moves |
| Wall time over processor time | It misses a throttled clock, and blames a node for a rule that sleeps |
| Every node times fixed work, all the time | The work must outlast a time slice, so it would cost about 1% |
| **The first as a suspicion, and the last as its test** | It depends on no model, costs nothing while nobody looks slow, and can be repeated while the node has no region |

Two ordinary nodes take the test at the same time, so a machine that is loaded as a whole convicts nobody. Three failures in a row, by a factor of four, take about 3 s.

## Getting rid of it

`cortex` at scale 2.4, 1,000 steps, on nodes of one core each, of a loaded machine. One of four becomes slow at step 300. Seconds of each run; all had one digest.

| | Three sound nodes | A fourth is stopped 90% of the time | That one coordinates | A fourth shares its core with nine loops |
| --- | --- | --- | --- | --- |
| It hands its region over, as in a drain | 43 | 84 | 80 | 80 |
| The run rolls back without it | 48.1, 45.3, 44.9 | 51.5, 54.1, 51.9 | 48 | 46 |

Those three pairs, run in turn, give 1.07, 1.19 and 1.16 times the time of three nodes. The aim of 1.15 is narrowly missed. About 3 s go to the tests and 4 s to the repeated steps,
and the run then saves ten times, not once, as after any fault.

**The wrong guess** was that a hand-over must beat a rollback. But 20 steps were already planned and the cuts moved for 100 more, all at the slow node's pace: 35 s, against 4 s to compute 300 steps again.
The hand-over has since been [cut to 16 steps](../src/balance/resize.cpp). Commit 030f854b took whichever was cheaper: the steps since the last save, or 50 steps times the slowness.

**The rollback was taken back.** A node that is merely busy must cost no recovery, and `test_busy_node_on_one_core_is_not_taken_for_dead` failed for it. So a slow node always handed its region over, and the aim was missed by far:
48.8 s against 32.1 s, or 1.52 times, in one pair with the shorter hand-over.
To meet it with no rollback, steps that are already planned would have to be withdrawn, so that the nodes save at once and go on without it.

**A second mistake.** In the first row the node passed a later test, came back, and was sentenced again within 2 s. The controls were no longer waiting for it, so their test shared a core with their steps.
A retest is now held against the controls' time at the sentence.

## Shedding it at a save

The run now halts, stores its state, and goes on without the node. A halt first *withdraws* the planned steps: every node stops and names the last step that it has begun, and the one after the furthest is saved.
These are the seconds from the slowdown at step 300 until the run is on three nodes. The variants took turns, on a loaded machine, and had one digest.

| Each row adds a change | Seconds |
| --- | --- |
| It hands its region over | 16.6, 13.8, 13.2 |
| The run halts, and restores without it | 12.5, 8.4, 9.0 |
| Planned steps are withdrawn | 5.6, 7.8, 7.2 |
| A speed test is judged by what it has done in 0.35 s | 4.7, 4.9, 4.8 |

Of the last, 2.7 s are a heartbeat and three tests, and 2 s the save at the slow node's pace. So the aim of 1.15 holds for runs of more than about 30 s.
One pair of whole runs, side by side on a Zen 3, took 54.0 s against 57.2 on three sound nodes; their cores were not equally quick.

**A mistake on paper.** Nodes were first held until the plan with the save came. A model with readings may need further steps before that plan can be made, so the hold now ends when all have answered.

**The test of a busy node was wrong.** It asked that a node seven times slower still step, and passed by looking 1.9 s before the sentence.
It now asks that of a run which needs the node. Otherwise it allows the sentence, and still no rollback.

**Not built.** A slow coordinator keeps its role: with no region it cost nothing that showed. A slow *link* of another node is not timed, and is found only by the faults that it brings.
