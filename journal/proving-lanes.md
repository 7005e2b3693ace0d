# A trace that leaves nothing behind, and a proof without samples

**The problem.** In 0.2.0 the loader traced each rule on the real model before freezing it, with the seed and all readings 0. An independent test of the engine showed that tables kept the seed 0, that writes got through,
and that a division by a reading crashed the load. The proof that no body changes a plain variable tried sets of bodies: all for up to 12, and then a sample. Its time grew with the square of the bodies, so 1,000 draws took minutes.

## Side effects

| Option | |
| --- | --- |
| Trace in a child process | A node has threads, so a forked child can wait for ever on a lock, and only a timeout would end that. It does nothing for the traces of each step |
| No trace while loading | The columns must be chosen before the first agent is placed |
| **Trace with the memory frozen, and abandon the trace at a fault or a lazy static** | Chosen |

Only the last was built. It uses the jump out of a signal handler that reading a damaged stack already needed (`base/attempt.hpp`). The agents are then stepped singly, where a real mistake fails with its line.
Readings are `at_first` and no condition is met, which is true until the shortest lag ends, so the first steps are traced only so far. If that is fewer than 64, all fields are kept hot.
A model that declares its shared writes harmless is never frozen, and so is never traced.

## The proof

The engine now calls each body through a pointer, so all that the body can change is in memory. Shared memory is read-only, and assigning to a symbol writes nothing.
So if the rule has allocated nothing, and the stack between the rule's start and the body has the same hash before and after, the body has changed no plain state. If that holds for every body, skipping any set of them changes nothing else.
One run proves it for any number of bodies. Without that proof the rule is stepped singly, and up to 17 further runs only look for a line to name.

## What is left

Code that tells one lane from 16, as by a number's type, is found only by the sampled check. [With `sizeof` it is stepped singly](bugs/sizeof-on-lanes.md). A plain loop that never ends, or a wild write to the stack, in a body that no agent enters, still harms the trace.

## Cost

Seconds of processor time for short runs on one thread, alternately, on a machine with twice as much work as cores. They include calling terms in place. The digests are the same, and the noise is as large as the differences.

| Model | 0.2.0 | Now |
| --- | --- | --- |
| `cortex`, scale 0.05, 900 steps | 1.38, 1.25, 1.28 | 1.36, 1.32, 1.41 |
| `network`, 300 steps | 1.66, 1.92, 1.82 | 1.90, 1.83, 1.80 |
| `spheres`, side 48, 100 steps | 1.14, 1.13, 1.26 | 1.21, 1.24, 1.15 |
| `clustering`, 60 steps | 0.71, 0.69, 0.67 | 0.70, 0.72, 0.65 |
