# A safe loop in a notebook

**The problem.** A trial as a new user found five things. Running a cell again raised "already holds a run".
`pd.DataFrame(run.agents())` failed. `printf` in a rule vanished. A crash named no line. And `self.v` got only the
compiler's words, which for a pair term of the wrong type were 282 lines.

The figures are from a machine whose load was about 50. Options without figures were weighed and not built.

## What "the same run" is

| Option | |
| --- | --- |
| Python hashes its arguments | It cannot see an edited header or a new compiler, and would return a stale result. |
| A temporary folder for each run | Safe, but a restart of the kernel loses an hour's run, and nothing is ever reused. |
| **The command compares the plug-in's bytes, parameters, seed, first state and steps** | Chosen. By the first promise those decide the result, so nodes and threads are left out. |

Reuse takes 0.03 to 0.06 s for `cortex`, whose run took 4.0 s, and 0.21 to 0.27 s for a source, which must be preprocessed again.

Three things had to be made repeatable for this: the path of a source that is given as text, the working folder in the line
tables, and the HDF5 file of a first state. The last step is read from the run's record and not from `run.json`, since `resume --steps`
changes only the record; a folder that was taken further is passed over. More steps are *not* taken for a wish to resume,
since that deletes the earlier last state, which another cell may still be reading. `--overwrite` deletes only after the new
model has compiled, and never the run that `--from` names.

A `%%halo` cell sets its variable *before* it compiles. Otherwise, after an error, the next cell would run the old model.

## What a rule prints

| Option | |
| --- | --- |
| A function of ours, `self.log(...)` | Nobody tries that first. `printf` would still vanish. |
| Redefine `printf` in the header | Misses `std::cout`, and the libraries that a model includes. |
| A pipe in place of descriptor 1 | The reader cannot know which agent wrote. |
| Lines as observations, published with saved steps | Exactly once, and they would reach `halo watch`. But the lines before a crash are never saved, and those matter most. |
| **Replace `stdout` and `stderr` by streams with our own write function** | Chosen. It runs on the printing thread, which [knows its agent](runaway-rules.md). |

A node writes each line to its log at once, and `halo run` reads the logs. So a crash loses no whole line, and a reused run
can show its lines again. A step that is computed again is shown once, by a set that the limit of 1,000 lines keeps small.
With 1.08 million calls of `printf`, a run took 0.88 to 0.93 s of processor time in place of 0.32 to 0.39, and its log had 66 kB.

**Not solved:** on a cluster the lines stay in the nodes' logs.

## The line of a crash

The signal handler records the stack, and another thread looks it up with libdw. `addr2line` would need binutils on every
node. A rule is inlined into halo's loop, so the line table alone often names a header of ours; the chain of inlined calls has
the user's line. Models are now compiled with `-g1 -gz`:

| | Without | `-g1` | `-g1 -gz` |
| --- | --- | --- | --- |
| The starter: seconds to compile, and kB | 2.66, 77 | 2.69, 310 | 2.79, 149 |
| `cortex` | 6.66, 247 | 6.76, 830 | 6.82, 429 |

The machine code was the same in all three. The shipped plug-ins stay without, since they go to every node. The reference now
notes each agent's call too, which took `epidemic` from 0.40 to 0.42 s, with other changes between those two builds.

What went wrong on the way, all found by `test_model_debugging.py`:

- libdw was first called in the handler, and crashed there. On a thread with a full-sized stack it works.
- A rule that wrote past a local array overwrote the batch from which the handler read the agent's id. The handler crashed, and the
  run blamed a lack of memory. The ids' address is now kept off the stack, and a fault while unwinding keeps the frames read so far.
- A crashed thread is also told to stop, and took its stack a second time while the watchdog was reading the first.

An exception still names only its agent and step, since the stack is gone by the time that it is caught.

## Hints

A `static_assert` cannot catch `self.v`, and where one does fire, it comes after the chain of templates. So halo reads the compiler's
errors, in the C locale, and puts its own sentence first. That depends on the wording of g++ 12 and clang++ 14. With other wording the
hint is missing and nothing else, and the packages bring g++ 12. Hints about pair terms are given only for the first error,
since later ones may only follow from it.

## Frames and pictures

`pd.DataFrame` accepts no mapping with two-dimensional values, so `agents` had to return a frame itself. It is a subclass that
still answers `frame["position"]`, which kept most scripts working. For 105,000 agents of `cortex`, the segments take 0.36 s as a frame
and 0.19 s as arrays.

A picture is drawn from a `Frame`, which knows nothing of saves, so that any source of positions can be animated. Discs and lines are one
collection of polygons in the world's units, sorted by depth, so a neurite passes behind a cell, and a zoom keeps the sizes. Those
105,000 agents take 1.7 s. A large state is cut to a slice and not sampled, since a sample would lose most neurites' parents:
2 million spheres take 5.6 s.
