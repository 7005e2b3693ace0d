# What rules share is read-only

**The problem.** `static int next = 0; self->serial = ++next;` gave another digest on each layout, with exit code 0 and no warning. So did a
local array that was only partly set. The documents listed both among the mistakes that halo cannot see.

## Changed data

The same mistake has many forms: a static, a global, a `mutable` member, a `mutable` lambda, a `thread_local`, and an element of a
`std::vector` that any of those owns. The last changes no byte of the plug-in's own data. Meanwhile `static const std::vector<double> t = build();`
is a write too, and must go on working.

| Option | Why not |
| --- | --- |
| Hash the plug-in's writable data before each save | Misses the heap, and a scratch variable that is put back. Needs a hook wherever a result leaves a process. Blocks are never all at rest, so a lazy table may be half built. It can name neither the agent nor the line |
| The same, with a list of the model's live blocks | The engine and libstdc++ free blocks that the plug-in has allocated, so it needs the same replaced `operator delete` as what was chosen, and keeps the other faults |
| Refuse writable symbols as the model is compiled | `setup` may fill globals, and a lazy table is writable too. No analysis can tell what a pointer writes |
| Instrument the plain build's stores | Only the reference runs it |
| A global `operator new` that takes all that is allocated during `setup` | libstdc++ and the engine build caches of their own meanwhile, which would be frozen, and later unmapped |
| Patch the plug-in's table of imports after `dlopen` | Globals' constructors have allocated by then |
| **`mprotect` after `setup`** | Chosen |

None of the others was built.

**How.** `ModelMemory` makes the plug-in's data read-only, with a heap of its own for all that the plug-in allocated in constructors, `parameters` and
`setup`. The model object and the `World`'s functions are in that heap. A write faults before it takes effect, so nothing computed from it can be saved, and the
handlers of crashes already name the step, the agent and the line. There is no check at any save, in any command.

A plug-in is loaded from a copy in memory anyway. In that copy its imports of `operator new`, `malloc` and the like become local, absolute symbols with the
addresses of our functions. So plug-ins that were built by hand are covered too, and so are globals' constructors. That needs glibc 2.28, as the package does. Its own functions are made
protected, or another library's copy of a `std::vector` member would allocate in their place.

`__cxa_guard_acquire`, `_release`, `_abort` and `pthread_once` are bound in the same way, and the memory is writable while an initialiser runs. They are implemented
anew and not wrapped: a thread that waited inside the real one would keep the memory writable while the first went on into its rule.

`thread_local` storage is the loader's, and shares pages with other things. A plug-in that has any is refused, with the variables' names.

**What it costs.** Nothing in a rule that does not allocate. Every `operator delete` of the program first reads one bit of a table, which says whether the address is in such a heap.
A model takes 4 MB of address space or more, and the table 8 MB, of which a few pages are touched. The first plug-in of a process is no longer loaded from its file, so `perf` does not find its symbols.

**What it refuses that was harmless:** a mutex, a copy of a `std::shared_ptr`, a cache and a scratch buffer. A fault cannot tell a reference count from an atomic counter. The way out is a
symbol of its own, and not `halo_outside_calls_change_no_result`: a model that writes a log should not lose this check without being asked.

**What it misses.**

- A static that is initialised from its first caller: `static const double size = self.uniform();`. A search of the source for `self` in initialisers would miss a derived local, and refuse `landscape(self.seed())`, which is right. [It is now found](initialisation.md).
- A write by another thread while an initialiser runs, if no thread makes such a write at any other time.
- Memory from `mmap`, or from a thread that `setup` started. [It is now covered](bugs/state-outside-the-models-heap.md).
- Everything, in a build of halo with a sanitizer, which needs its own heap.

## After 0.2.0: one home for a model's state

An independent test of the engine found state outside that heap, and state that moved.

- **The `World` and the `Parameters`** are now made in the model's heap, and never moved. A `[&]` lambda can read them, and cannot write them.
- **`setup` runs on a stack of its own,** which is then made unreadable. A lambda that holds one of its locals by reference cannot be made to work, but now faults and is told why. Searching the heap for addresses on the stack would also have refused stale bytes that nothing reads. It costs 17 MB of address space, and no memory.
- **Terms are called in place.** They were copied to the stack for each batch.
- **A static's initialiser gets a new heap,** and the earlier ones stay read-only. Its own bytes share pages with other variables, so those are compared by checksum before and after, by the plug-in's table of symbols.
  A variable of more than 8 bytes that is still all zeros may be filled, as in `static bool done = fill(table);`, but not with the address of a new block, as an empty vector would be. A rule that no two initialisers change the same byte was rejected, since two nodes may each meet only one.
  `std::call_once` names no object of its own, and may still change anything.
- **`std::pmr`'s default resource, `strdup` and its kin** allocate in the model's heap, and `realloc` zeroes what it adds.

## Uninitialised variables

Both builds get `-ftrivial-auto-var-init=zero`. clang++ 14 wants a second flag with it, which clang 18 has removed, so it goes through `-Xclang`. The bound allocators give zeros too.

**That flag is not enough for g++ 12.** Of nine ordinary ways to leave a local partly set, four still gave other bits on each layout; with clang++ none did.

| The local | Why it kept old bytes | Flag |
| --- | --- | --- |
| Has a constructor | A constructor begins by declaring the object undefined, so the zeros are dead stores | `-flifetime-dse=1` |
| Is what its function returns | It becomes the caller's result slot, which is no variable | `-fno-elide-constructors` |

Neither compiler zeroes a temporary, and g++ does not zero a variable that a function's result initialises. That matters only if a hand-written constructor leaves a member unset. No flag mends it, so [halo completes the constructor](initialisation.md).

The two flags add 0.1% to the instructions of `cortex` (3,583 million against 3,578, in a run of 600 steps at scale 0.01, without SIMD).

The machine was too busy for times: single runs differed by -10% to +29%. So instructions were counted, with the fast build run by the reference, for the whole process:

| Model | Without, millions | With | |
| --- | ---: | ---: | ---: |
| `cortex`, scale 0.02, 200 steps | 3,150.6 | 3,157.6 | +0.2% |
| `network`, 20 neurons, 50 steps | 655.8 | 656.6 | +0.1% |
| `spheres`, side 12, 5 steps | 118.8 | 119.1 | +0.2% |

The reference's search is slower than the engine's, so the share in a run is larger. No plug-in's code grew by more than 0.8%. A rule with a large local array pays for zeroing it.

**A wrong guess.** `spheroid` seemed to need half the instructions with the flag. The two plug-ins were of different commits, and the engine gave one of them an older solver.

## Tables

The documents said to `#include "table.csv"`. C++ reads `060` as 48. They now have five lines of Python that parse the file and write hexadecimal floats, which a test runs.
Tables as parameters would be better, since each new table is still a new build.
