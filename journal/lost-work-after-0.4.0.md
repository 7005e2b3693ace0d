# Work after 0.4.0 that was lost

A branch, `release-0.4.0` (816b8086), held the work that followed 97f20e0d. It never passed the full tests, was never merged, and is gone. None of its features is rebuilt.
**All below is unverified.** It comes from a note that was written at the time, and no code, log or test of it is left.

## Bugs that it found or mended

| The note says | On main |
| --- | --- |
| A batch job hung after a split. Mended | [Mended again](bugs/split-job-recovers-for-ever.md), if it is the same |
| Python's lists were taken for tuples. Mended | Shown again by `python/list_is_taken_for_tuple` |
| P62 and P99 were made whole | Shown again by `record/joiner_beside_slow_checkpoint_costs_earlier_steps` and `record/adopted_fault_starts_no_checkpoints` |
| A node with a slow link got work again and again. Mended | Shown again by `record/slow_link_gets_work_again` |
| Two bugs of upgrades from 0.3.0. Mended | Not described. The cases of `operator` show five such bugs, which may include them |
| Two tests were wrong, with causes that were only inferred | One is probably [the job that is killed as it tells](bugs/killed-job-tells-a-step-twice.md) |
| Eight of 6,000 new schedules failed, in three kinds, with no loss or wrong bit. The worst stalled a replay for 30 s. Open | No seed is recorded, so they could not be tried |
| Beside an active run, a lost kept step is recomputed only when asked for, which is less than P17 and P92 say. Open | Not yet tried |
| The engine failed the first form of `Adoptions.DoNotPutTheNextSaveOff`. Open | The test is still in its milder form |
| Tiny levels in SBML were wrong. Open | main has no SBML |

## Trials

- The seeds 100970000004 and 976000002 took 626 and 654 s under the address sanitizer, where 600 are allowed. The first copies a node's whole inventory at each heartbeat. The second spent two fifths of its time in the kernel, since buffers of agent messages grow by an eighth. Changes in four files made them a tenth cheaper.
- An independent check with 428 faults in 45 runs found no loss, wrong answer or hang.
- An earlier first save, and mends to second losses, showed no gain when timed in turn.

## Large runs

Each had one run with faults.

| | Figure |
| --- | --- |
| 240 machines of 8 cores | Equal digests; 43% of a lone machine's rate; 55% of the calm speed under notices |
| 490 machines | 27 to 39% of a lone machine's rate; 65 to 93% of the calm speed under kills. All 11 kills were replayed, with stalls of 6 to 18 s |
| 8 nodes | 73% with kills, 64% with silent losses, 91% with notices, and 20% with a kill every 10 s |
| 12 million agents on each machine | Six of seven drains missed 30 s of notice. Four rollbacks left 23% of the speed |
| The main job on one machine | 0.99 times its earlier speed; 2.8 times LAMMPS on that benchmark |

It named three bottlenecks: a notice that meets a save, a few slow machines, and the replay's stall.
