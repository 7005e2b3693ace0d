# Checking a run that no machine can hold

*The figures were recorded in e3e440e, and none is of later code.*

## The problem

The promise is equality with the reference, and the reference is one thread. On `spheres` it made 0.8 million
updates a second and held 350 bytes an agent (2 million agents, a busy machine). Two billion agents would need
700 GB, and 40 minutes a step. Equal digests from two layouts show that the engine agrees with itself, which a
mistake common to all layouts would also do.

## What was chosen

Influence travels at a bounded speed, so a window of a later state follows from a larger window of an earlier
one. [docs/sampling.md](../docs/sampling.md) has the bound and the commands. Three things needed thought.

**The edge of the part is wrong, and rules must not see that.** The first version stepped every agent that it held
and then threw away the outer layer. But an agent on the edge lacks neighbours that it has in the real run, and a
model may rightly assume that they are there: a segment's parent, say. It could throw or crash in a state that the
run never had. Now an agent acts only if everything that it can see is known to be right. The rest are seen, and
then dropped. The part shrinks like a cone, which also saves work: over 20 steps of `spheres` it took 4.1 million
updates, where stepping all 0.7 million agents throughout would take 14 million.

**Corners can be empty.** Windows belong where regions met. But in a tissue the layout's corners are on the floor
and the ceiling of the world, and a window there would pass with nothing in it. So the command takes the whole
edge along which the same regions meet, and reads along it until it finds an agent.

**The bound is far from tight, and we keep it anyway.** In `spheres` it is 1.82 a step. These are the windows that
agreed, of eight, with narrower margins (side 144, eight nodes, seed 7):

| Margin | Steps 0-20 | Steps 100-120 | Steps 20-120 | Updates for a window over 20 steps |
| --- | --- | --- | --- | --- |
| 6 | 0 | 0 | 0 | 0.29 million |
| 8 | 6 | 0 | 0 | 0.44 million |
| 12 | 8 | 8 | 0 | 0.85 million |
| 16 | 8 | 8 | 0 | 1.4 million |
| 24 | 8 | 8 | 6 | 2.7 million |

The bound is 36 for 20 steps, and 182 for 100.
A third of the margin, at a fifth of the cost, would do over 20 steps. The plan was therefore to start narrow and
widen only on a difference, on the grounds that an exact match is a match. That is unsound. If the engine lost an
agent that should have jumped in from afar, a narrow reference would lack it too, and agree. So the full margin is
the default, and `--margin` is labelled in the output.

The first `--margin` shrank the cone evenly over the steps, and no window agreed even with a margin of 20. In the
last step that left one radius, which is less than a single step needs. A narrow margin now keeps its width until
the true cone comes inside it.

## Cost

One window of `spheres` over 20 steps, with about 2,000 agents in it, took 5.7 s and 270 MB, from the first state
or from a save (`halo verify DIR --sample --windows 1`; the load average was 70 on 32 cores). The agents that it
reads and steps do not grow in number with the run.

## That it can fail

- One flipped bit in a position, a field, an id, a message or a voxel is named, and so is an agent saved twice
  (`tests/unit/reference/window_test.cpp`).
- For each of seven settings of the test model, all windows agree with the full margin, and some differ with 40%
  of it.
- A model that keeps a static counter gives files that `halo verify` finds sound, and windows that differ
  (`tests/system/test_sample.py`).
