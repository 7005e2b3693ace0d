# Nested structs, and the libraries of cells and neurites

*The figures were recorded in 0a39aaa, and none is of later code.*

**The problem.** Three published models were ported as a new user would port them, and each began by writing a cell from
nothing: volumes, phases, two deaths, forces. None of it could be shared, because a kind's fields had to be flat. And each
counted steps by hand to run its slow rules.

## Nested structs

The schema lists only the innermost fields, with dotted names and their offsets in the whole record. So saves, the digest,
the codec, CSV, HDF5, imports and Python needed no change. A tree-shaped schema was not built: every reader would have had to
walk it, for the sake of HDF5 groups.

**What is visible.** Showing a whole part would put a cell's three volumes in every halo, when neighbours need its radius:
16 bytes for 4, and 12 for 1 with `Death`. So a part has its own two lists, and a field is visible only if it is at every level.

Three places had assumed flat fields:

- The check that a ghost's bools are 0 or 1 worked out their offsets by laying the fields end to end. A part is padded to its
  own alignment, so the schema now records each offset in the visible struct.
- VTKHDF allows no dots, so `a.b` becomes `a_b`, and would have overwritten a real `a_b`.
- The export of trees looked for a field called `parent`.

## Slow rules

`self.every(n)` is a test of the step's number, and has no state. A scheduler in the engine, with a second rule for each kind,
was weighed and not built: the fast rule runs in every step anyway, so it would save one remainder for each agent, and cost a new
entry in the plug-in's interface and in the reference. `every_staggered` takes the turn from the id, so that all steps cost the same.

## Plain model code

The libraries use only the public API, so the engine, the reference and the promises know nothing of them. Behaviours as objects
that are attached to an agent would need pointers in the state. Here a part is a struct of fields and a struct of settings, and the
rule calls what it wants, in an order that the reader can see.

A rule cannot change another agent, which shaped these:

| Part | The obvious way | What was built |
| --- | --- | --- |
| Attachment | Both cells list the link, after a handshake that a death can interrupt | Only the holder keeps it, as a visible id. The spring is a term of the antisymmetric sum, so both ends feel it in the same step |
| Eating | The eater removes its prey | The prey picks one of its biters, and sends its body. Volume is lost only if that eater is removed in the same step |
| Synapse | A list in each neuron, which has a limit | An agent, made by the dendrite. Its export is the list of connections |

**Volumes** relax by the exact exponential, so that no step overshoots. The first version held the solids fixed while the fluid
moved, and was more than 1% off the equations with steps of 6 min. With the solids' mean over the step it is within 0.1%.

**`cortex` shares only `links.hpp`** with the neurite library. Its digest covers the bytes of its records, and its fields' names
are in users' scripts, so its segments could not become parts. The library repeats its rules for growth cones in a general form.

## The monolayer: a wrong guess about chance

The first 100 seeds took 11.151 ± 0.018 cycles to reach 1,000 cells, against the published 11.05. Mechanics cannot matter without
inhibition, so the process was simulated alone, 1,000 times. With the first cell's area at division drawn like all others it gave
11.14, and with that area at exactly 2, as in the published settings, 11.06. The model now does the latter, and gives 11.045.

A cell grows in proportion to its area at birth. So a cell that divides small has slow daughters, which is why the figure is 11
and not 10, and why the first division counts for so much.

The published colonies have 24% or so of their cells with no free outline (read from a plot), and ours 45%. Their settings have a
rest length of 1.05 times the sum of the radii; with it one run gave 22%. The model stays without, since 88.7 min holds for 1.
