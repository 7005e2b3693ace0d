# The speed against its bars

The main job is about 2.2 times as fast as ae355da's on 32 nodes, and the bar is 3. No bar for speed is clearly met. The codec's share is within its bar.

The two commits took turns on 32 virtual cores of a Zen 3, three times each. Digests were equal, except `network`'s, whose neurites have changed on purpose.

## ae355da against 3b34ec15

The host took 10 to 19% of the cores' time in ae355da's first two runs and in the first of ours, and under 0.5% in the others. **So the medians flatter us, and the third pair is the fair figure.**
Our other quiet run gives 2.44 on 32 nodes, and 2.28 on 32 threads.

| Case | ae355da, s | 3b34ec15, s | By medians | Third pair | Bar |
| --- | --- | --- | ---: | ---: | ---: |
| Main job, 32 nodes | 179.56, 167.06, 126.17 | 91.39, 51.79, 57.21 | 2.92 | **2.21** | 3 |
| Main job, 32 threads | 126.77, 93.19, 91.14 | 48.94, 39.91, 44.95 | 2.07 | **2.03** | 2.8 |
| `cortex` | 25.42, 17.75, 17.55 | 7.61, 8.10, 7.98 | 2.22 | **2.20** | 3.5 |
| `cortex`, growing fast | 24.16, 17.55, 18.88 | 9.41, 9.94, 9.53 | 1.98 | 1.98 | 2 |
| `network` | 29.51, 23.55, 21.90 | 11.12, 11.28, 11.33 | 2.09 | 1.93 | 2 |
| `spheres` | 18.06, 13.86, 12.89 | 7.41, 7.46, 7.68 | 1.86 | 1.68 | 1.8 |
| `clustering` | 24.73, 20.86, 18.73 | 12.40, 13.44, 12.61 | 1.65 | 1.49 | 1.8 |
| The unchanged source of `cortex` | 24.04, 18.54, 19.60 | 14.08, 14.28, 14.24 | 1.38 | 1.38 | 1.5 |
| `tumour` | 15.20, 11.91, 10.54 | 7.32, 7.79, 7.43 | 1.60 | 1.42 | |
| `jumpers` | 26.00, 20.56, 18.57 | 14.61, 15.50, 14.60 | 1.41 | 1.27 | |
| `epidemic` | 9.30, 7.41, 6.34 | 6.54, 6.41, 6.58 | 1.13 | 0.96 | never slower |

The stepper alone was to give 2.2 on 32 nodes, which is just reached. On ae355da the unchanged source is the same program as `cortex`, so those two rows show the noise: against 17.55 s it gains 1.23.

On 32 nodes the codec takes 6.7 to 6.9% of a step (bar: 8), and waiting 10% in the quiet runs. Capturing saves takes 1 to 2%. That is only a part of saving, whose bar of 6% was not measured.

## ae355da against 1617f6fc

This machine was quiet throughout.

| Case | ae355da, s | 1617f6fc, s | By medians | Bar |
| --- | --- | --- | ---: | ---: |
| `tumour`, 27 nodes | 16.42, 16.64, 16.99 | 14.50, 14.31, 14.38 | 1.16 | 1.8 |
| `jumpers`, 27 nodes | 7.57, 7.62, 7.57 | 7.51, 7.84, 7.65 | 0.99 | 1.8 |

Both use about a fifth less processor time, and wait more: `tumour` 31% of a step, for 25, and `jumpers` 41%, for 30. These runs are short, and include starting the nodes.

Recording was timed on half the main job: 31.29, 31.51 and 30.46 s without, and 33.06, 30.65 and 31.46 s with. That is 2.0% more time in the mean, and 3.8% more processor time.
The pairs range from 2.7% less to 5.7% more, so the bar of 3% is neither shown nor refuted. At this size the codec takes 9%.

## The cases

Each is `halo run` with these arguments, and default saves. Before each case with many cores, 24 GiB were touched and freed, since fresh pages are slow on such a machine.
The cases for one core ran side by side, with `--seed 9377 --nodes 1 --threads 1`.

| Case | Arguments |
| --- | --- |
| Main job | `cortex --set scale=19.2 --seed 77 --steps 1000`, with `--nodes 32 --threads 1` or `--nodes 1 --threads 32` |
| `cortex`, and `plain_cortex` | `--set scale=0.25 --steps 1000` |
| Growing fast | `cortex --set scale=0.05 --set apical_speed=0.15 --set basal_speed=0.08 --steps 1000`, which ends with 310,624 agents |
| `network` | `--set neurons=2000 --steps 400` |
| `spheres`, `jumpers` | `--set side=72 --steps 300` |
| `clustering` | `--set scale=2 --steps 800` |
| `tumour` | `--set side=60 --set grow_steps=300 --steps 300` |
| `epidemic` | `--set scale=100 --steps 600` |
| 27 nodes | `--set side=120 --seed 61 --nodes 27 --threads 1`; `tumour --set grow_steps=600 --steps 600`; `jumpers --steps 200` |
| Recording | The main job on 32 nodes with `scale=9.6`, and `--frames every=10,sample=0.01,fields=position --lineage` |

The main job's seed has been used in earlier measurements. These runs say nothing of LAMMPS, 64 machines, the share of 32 separate runs' rate, faults, or the bars for memory and compiling.
