# Searching among some agents of a kind

This is how the interface was chosen. The index and the figures are those of [a patch](experiments/terms_on_lanes_and_subpopulations.patch) for the stepper before slots. [rules-on-lanes.md](rules-on-lanes.md) has what it gains now.

## The problem

Each signal of `cortex` looks for a growth cone. It got a sorted list of all segments in range and skipped nearly all, since 0.3% of agents are cones.

## The options

| Option | |
| --- | --- |
| A kind of its own for cones | A cone becomes a segment, and must keep its id and its links |
| A filter in the query: `neighbours<Segment>(range, test)` | The lambda may capture the agent that asks, so it cannot name an index |
| A pointer to a visible `bool` | It cannot say "of layer 3", and a field that is added for it costs the network a byte |
| **`world.subpopulation<Kind>(test)` in `setup`** | Chosen. The engine knows each one before the first step, and membership follows from the visible fields alone, so a stepper may keep its index and patch it |

The engine tests a block's agents and ghosts when a rule first asks, copies the members' positions, and builds an ordinary cell index of them, whose entries are then renamed to places in the whole kind.
Nothing after the search knows of it.

**A test that throws.** Which agents are tested depends on the layout, so it may not fail the step by itself. Taking the agent for a non-member would hide the mistake. So it is indexed as a member, and
the test runs again on each list that is handed to a rule in that block, in order of id. That is what a plain loop would do, and what the reference does.

## What it gains

`cortex`, scale 0.2, 1,000 steps, timed as in [terms-on-lanes.md](terms-on-lanes.md), with equal digests.

| | Processor seconds | Times as fast |
| --- | --- | --- |
| Before | 10.85, 9.36, 10.31, 9.38 | |
| **With `cones`** | 10.61, 9.07, 10.07, 9.17 | 1.02, 1.03, 1.02, 1.02 |
| Release ae355da | 14.48, 13.69, 14.57, 13.38 | With the padding and the terms too: 1.36, 1.51, 1.45, 1.46 |

That is little, since signals and their lists were only 5% of a step. In a stand-alone stepper that keeps its pairs the same filter gave 1.11 to 1.16.

**Tests.** `test_subpopulations.py` compares empty, sparse, full and throwing subpopulations with plain loops. Random models from seed 50 on have them.
