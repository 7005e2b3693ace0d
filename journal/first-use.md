# A first use, on a bare machine

A machine on which halo was written has every package that halo ever needed, and whoever wrote the engine cannot
stumble over its documents. So we tried it as a new user would: in a Debian 12 root made with
`debootstrap --variant=minbase`, which has no compiler, Python, git or sudo, and without opening `src/` or
`include/`. The 32 cores were busy throughout, with a load of 90 to 150, so every time below is on the slow side.

## `scripts/demo`

It worked at the first try.

| | |
| --- | --- |
| Installing packages | 77 s before the build, and 44 s after it |
| Building | 304 s |
| The demo after that | 78 s |
| The same again, pinned to four cores | 86 s |

Of those 86 s, the four nodes took 6 s, with the loss of one, and the picture 2 s. The rest is the wait for the
reference. The picture shows six bands of cell bodies with their dendrites, and a scale.

## A new model

Rabbits graze a grid of grass and foxes eat them, in a flat periodic world: 86 lines with two kinds, a message, a
source that depends on a parameter, and a histogram. It was written from the tutorial and `docs/api.md`, and compiled
at the first try. After 400 steps, four nodes and the reference had the same digest, and `halo check` agreed on its
four layouts. Eight lines of Python, in a new virtual environment, plotted the populations and the animals over
the grass. The README's model and its four commands, and the starter of `halo new`, ran as written.

## Bad input

We tried 52 doubtful calls in Python, 31 on the command line, and 13 mistakes in the model's source. None crashed or
hung. Nearly all named the thing to change, often with the choices or the nearest spelling. These did not, or got
in the way:

| Stumble | What we did |
| --- | --- |
| Python's errors spoke of `--seed` and of `--help`, and some began with the unrelated remark about sharing a disk | They now begin with the complaint, and with Python's name for the argument. An option in mid-sentence still has its dashes. |
| A model of `None` gave a bare `TypeError` | It says what a model may be |
| A box with no depth, the natural one in a flat world, was refused with no reason | The error gives the reason |
| A `step` or `populate` without `const` gives a screen of template errors | Left, and explained in `docs/api.md` |
| A misspelt `populate` runs an empty world, and a misspelt `parameters` has none | Left, since both are optional, and explained there too |
| The Python package's page left out `python3-venv`, and the tutorial assumed `sudo` | Both pages say so |
| The tutorial's `.venv` showed in `git status` | It is ignored |
| The scripts are silent for over a minute while they install, and assumed `sudo` for anyone but root | They say that it takes time, and what to do without `sudo` |

Also left: a `keep` beyond the last step is accepted in silence, which suits a run that will be resumed.

## `scripts/test`

It installed all that it needs, in 40 s: no stage lacked a package. The root grew to 9.3 GB. Of the system tests, 63
were skipped: 62 belong to `--long`, and one needs systemd.

The first whole run, at `8b163c3`, failed, though not for the machine's sake. A document linked to two that were
not yet written, clang-tidy objected to one `std::move`, and an unaligned vector in the cell index failed the
`clang`, `asan` and `fuzz` stages while every test of the g++ build passed.

All three had been worked on by `aeb8a3e`, where we ran the stages again, in three groups at once, under `nice` and with
a load of 120 to 190. That run was stopped early to free the machine, so **no run in this root passed every stage.**

| Stage | `8b163c3` | `aeb8a3e` |
| --- | --- | --- |
| `format` | passed | passed |
| `unit` | 565 of 565 | 565 of 566 |
| `system` | 535 of 536 | 535 of 536 |
| `clang` | failed | passed |
| `tidy`, `asan`, `fuzz` | failed | not finished, or not reached |
| `tsan` | its unit tests passed; stopped there | the same |

The two new failures had both passed in the first run, and we did not establish their causes:

- `EtcdStoreTest.OneCallGetsPastAFrozenMemberAndWatchesFollow` threw "bad optional access".
- In `test_busy_node_on_one_core_is_not_taken_for_dead` the busy node was taken for dead. The test pins it to one core
  with six rivals. Here it was also niced, below whatever else the machine ran on that core.
  We later ran it at `nice 19` with six more rivals on that core that were not niced. The node's loop got 0.2% of the core, and the
  test had not ended after 90 s. Without `nice` it passed beside the same rivals in 18 s. So the likely cause is that the node hardly ran.

## Again, at 3edceea

In a new root of the same kind, with Debian 12.15, `scripts/demo` worked at the first try, and its two digests were equal. It took 47 minutes, nearly all for the build, with three jobs under `nice` and a load of 75 to 200.

`scripts/test format` installed its Debian packages. Then pip could not verify our mirror of PyPI, since `ca-certificates` had replaced the certificates that we had put into the root. With those put back, it
installed the rest, and the stage passed. **No other stage was run there.**
